"""What a statement makes of a table, by DuckDB."""

from pathlib import Path

import duckdb


def replay(statement: str, table: str, files: tuple[Path, ...], result: Path) -> tuple[Path, ...] | None:
    """The table's files after the statement, or None if it is gone. They are kept in `result`."""
    with duckdb.connect(config={"threads": 1}) as db:
        if files:
            db.execute(f"CREATE TABLE {table} AS FROM read_parquet({[str(file) for file in files]})")
        db.execute(statement)
        if not db.execute("SHOW TABLES").fetchall():
            return None
        result.parent.mkdir(exist_ok=True)
        db.execute(f"COPY {table} TO '{result}'")
    return (result,)
