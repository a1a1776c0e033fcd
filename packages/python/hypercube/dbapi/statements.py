"""What a statement's first words tell. Whatever is not recognised is treated as a possible change."""

import re

# A comment that holds another, or a line comment that a backslash continues, ends the recognition.
_GAP = r"(?:\s|--[^\r\n]*(?<!\\)[\r\n]|/\*(?:(?!/\*|\*/).)*\*/)"


def _begins(sql: str, words: str) -> bool:
    return re.match(rf"{_GAP}*(?:{words})\b", sql, re.IGNORECASE | re.DOTALL) is not None


def is_query(sql: str) -> bool:
    """False for a statement that begins with WITH or FROM, since that may go on to INSERT."""
    return _begins(sql, rf"(?:\({_GAP}*)*(?:SELECT|VALUES|TABLE)")


def only_reads(sql: str) -> bool:
    return is_query(sql) or _begins(sql, "SHOW|DESCRIBE|DESC|EXPLAIN")


def changed_rows(sql: str, rows_before: int, rows: int) -> int:
    """From the table's sizes in a change's receipt. -1 where they do not tell, as for an UPDATE or a MERGE."""
    if _begins(sql, rf"INSERT{_GAP}+INTO"):
        return rows - rows_before
    if _begins(sql, rf"INSERT{_GAP}+OVERWRITE"):
        return rows
    return rows_before - rows if _begins(sql, "DELETE|TRUNCATE") else -1
