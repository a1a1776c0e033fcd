"""What the clients load and ask.

A batch is the files of one load, and its name is the load's key. Accounts trade in small circles, so that every
transfer is part of some ring: every load changes the answers, and so does any row that is lost, doubled, or read from
another version.
"""

import dataclasses
import re
from pathlib import Path

import duckdb


@dataclasses.dataclass(frozen=True)
class Outline:
    """How a query must run: its blocks of inner joins, their rounds in sequence, and the kinds of its other joins."""

    blocks: int = 1
    rounds: int = 1
    left_to_spark: tuple = ()


def read_queries(folder):
    return {file.stem: file.read_text() for file in sorted((Path(__file__).parent / folder).glob("*.sql"))}


# Each of these is one block of inner joins over plain tables.
QUERIES = read_queries("queries")
# These have several blocks, or work of Spark's own before or between them.
COMPOUND = read_queries("queries/compound")
# These have the forms of bench/varied.py, over the tables below, and semi-joins leave them few rows. Each comes with
# eight values of `:n`, so that a night has passes in flight for as long as it lasts.
SELECTIVE = {
    f"{name}-{number}": text.replace(":n", str(number))
    for name, text in read_queries("queries/selective").items()
    for number in range(8)
}
# These have unions, windows, groups and lookups between hops and tables, or join a large table to small ones.
LAYERED = {
    f"{name}-{number}": text.replace(":n", str(number))
    for name, text in read_queries("queries/layered").items()
    for number in range(2)
}
# These read the table `memos`, whose file takes several round trips to upload.
BULKY = read_queries("queries/bulky")
# These use chance or name a column twice, and still have only one right answer.
CHOOSING = read_queries("queries/choosing")
# These have outer and semi joins, blocks within blocks, and the wide rows of `memos`.
AWKWARD = read_queries("queries/awkward")
# These have no answer, or none that could be computed. The first word of a name is bad, endless or greedy.
UNRULY = read_queries("queries/unruly")
UNRULY_ANALYST = "unruly"
# These are asked only when the faults are over.
AUDIT = read_queries("queries/audit")
# These ask about the graph, call a stored function, or sweep.
FEATURES = read_queries("queries/features")
GRAPH = ("reach", "shortest", "components")
# These are one analyst's in a named night, and read each other's results. All begin from the first.
CHAINED = read_queries("queries/chained")
CHAIN_ANALYST = "ada"
CHAIN_SOURCE = f"{CHAIN_ANALYST}/mules"
# DuckDB's texts, where it cannot run ours.
JUDGED = read_queries("queries/features/judged") | read_queries("queries/chained/judged")
# To the checker, the stored function is a table of this name, with one row.
FUNCTION = "with_fee"
OUTLINES = {
    "outgrown": Outline(blocks=2, rounds=2),
    "union": Outline(blocks=2),
    "fed": Outline(blocks=2, rounds=2),
    "unwatched": Outline(left_to_spark=("LEFT ANTI",)),
    "flagged": Outline(left_to_spark=("LEFT OUTER",)),
    # Spark turns the correlation into an outer join with the first block. A second joins that back to the watchlist.
    "lateral": Outline(blocks=2, rounds=2, left_to_spark=("LEFT OUTER",)),
    "shortlist": Outline(left_to_spark=("LEFT ANTI",)),
    "unlisted": Outline(left_to_spark=("LEFT ANTI",)),
    "large": Outline(left_to_spark=("LEFT OUTER",)),
    "newest": Outline(left_to_spark=("LEFT OUTER",)),
    "habits": Outline(left_to_spark=("LEFT ANTI", "LEFT OUTER")),
    "trace": Outline(blocks=2, rounds=2),
    "salted": Outline(blocks=0, rounds=0),
    "totals": Outline(blocks=0, rounds=0),
    "bursts": Outline(blocks=0, rounds=0),
    "left": Outline(blocks=0, rounds=0, left_to_spark=("LEFT OUTER", "LEFT OUTER")),
    "full": Outline(blocks=2, left_to_spark=("FULL OUTER",)),
    "closed": Outline(left_to_spark=("LEFT SEMI",)),
    "nested": Outline(blocks=4, rounds=4),
    "scalars": Outline(blocks=3, rounds=3),
    # A block ends at a key that reads two tables.
    "either": Outline(blocks=2, rounds=2),
    "widened": Outline(left_to_spark=("LEFT OUTER",)),
    # Its groups are joined to the parameters again.
    "swept": Outline(blocks=2, rounds=2),
    # Their rounds are in no block.
    **dict.fromkeys(GRAPH, Outline(blocks=0, rounds=0)),
}
# Where the tables count as large, a NOT IN is split into a join by its key and one for its NULLs.
MAGNIFIED_OUTLINES = OUTLINES | {"unlisted": Outline(left_to_spark=("LEFT ANTI", "LEFT ANTI"))}
# Queries that differ only in a constant, which a night may start from one covering query.
KIN = {
    f"{name}-{number}": QUERIES[name].replace(constant, other)
    for name, constant, others in (
        ("listed", "0.6", ("0.5", "0.7", "0.9")),
        ("banded", "1209600", ("432000", "864000", "1296000")),
    )
    for number, other in enumerate(others)
}
APPENDED = ("transfers", "accounts")
REPLACED = ("watchlist", "limits")
CIRCLE = 32

TABLES = {
    # One transfer in fifty pays the merchant, one in a thousand has no payee, and one in a hundred is there twice.
    "transfers": f"""
        SELECT {{batch}}::BIGINT * 100000000 + i AS id, {{batch}} AS batch, draw(i, 1, {{accounts}}) AS src,
               CASE WHEN i % 1000 = 7 THEN NULL WHEN i % 50 = 0 THEN 1
                    WHEN i % 2 = 0 THEN draw(i, 2, {{accounts}})
                    ELSE src - src % {CIRCLE} + draw(i, 2, {CIRCLE}) END AS dst,
               (draw(i, 3, 100000) / 100)::DECIMAL(12, 2) AS amount, draw(i, 4, 90 * 86400) AS second
        FROM range({{rows}}) rows(i), range(2) copies(copy) WHERE copy = 0 OR i % 100 = 1""",
    # Later batches name some accounts again, which multiplies the rings through them.
    "accounts": """
        SELECT CASE WHEN {batch} = 0 THEN i ELSE draw(i, 5, {accounts}) END AS account, {batch} AS batch,
               'region-' || draw(i, 6, 12) AS region
        FROM range(CASE WHEN {batch} = 0 THEN {accounts} ELSE 50 END) rows(i)""",
    "watchlist": "SELECT draw(i, 7, {accounts}) AS account, {batch} AS batch FROM range(300) rows(i)",
    "limits": """
        SELECT 'region-' || i AS region, {batch} AS batch, draw(i, 8, 500)::DECIMAL(12, 2) AS smallest
        FROM range(12) rows(i)""",
}
# About 25 MB of text that does not compress.
MEMOS = """
    SELECT i AS id, {batch} AS batch, draw(i, 9, {accounts}) AS account,
           (SELECT string_agg(sha256(concat_ws(' ', i, part, draw(0, 10, 1000000))), '') FROM range(8) parts(part)) AS memo
    FROM range({rows}) rows(i)"""
MEMO_ROWS = 50_000

# Has no join, and depends on every column of every row: it shows whether a version is still whole.
CONTENTS = """
    SELECT 'transfers' AS name, batch, count(*) AS size,
           CAST(sum((id % 1009 + 1) * (src + 3 * coalesce(dst, -1) + second + amount * 100)) AS BIGINT) AS digest
    FROM transfers GROUP BY batch
    UNION ALL SELECT 'accounts', batch, count(*), CAST(sum(account * CAST(substr(region, 8) AS INT)) AS BIGINT)
    FROM accounts GROUP BY batch
    UNION ALL SELECT 'watchlist', batch, count(*), CAST(sum(account) AS BIGINT) FROM watchlist GROUP BY batch
    UNION ALL SELECT 'limits', batch, count(*), CAST(sum(smallest) AS BIGINT) FROM limits GROUP BY batch"""


def sql(name):
    good = QUERIES | KIN | COMPOUND | SELECTIVE | LAYERED | BULKY | CHOOSING | AWKWARD | AUDIT | FEATURES | CHAINED
    return CONTENTS if name == "contents" else good[name]


def judged_sql(name: str) -> str:
    """The query for DuckDB. Another result of its night is replaced by the query that gives that result."""
    return re.sub(r"\bresults\('\w+/(\w+)'\)", lambda read: f"({judged_sql(read[1])})", JUDGED.get(name) or sql(name))


def did_all_that_can_be_done(night):
    """Whether the night is complete, or ended with exit code 1 and lacks only the unruly analyst's results."""
    queries = (night.reply.get("summary") or {}).get("queries", [])
    lacking = {(query.get("analyst"), query["status"]) for query in queries if query["status"] != "complete"}
    return night.complete or night.reply.get("exit") == 1 and lacking == {(UNRULY_ANALYST, "failed")}


def outline(name, is_magnified=False):
    return (MAGNIFIED_OUTLINES if is_magnified else OUTLINES).get(name.partition("-")[0], Outline())


def file(folder, key, table):
    return folder / "batches" / key / f"{table}.parquet"


@dataclasses.dataclass(frozen=True)
class Batch:
    key: str
    append: bool
    tables: tuple


@dataclasses.dataclass(frozen=True)
class Change:
    """A statement over one table, or else a rollback. It has a load's promises, and is recorded as one."""

    key: str
    table: str | None = None
    statement: str | None = None
    back_to: int | None = None
    compacts: bool = False
    # What is sent in place of the statement, if that is only the checker's equivalent.
    definition: str | None = None


@dataclasses.dataclass(frozen=True)
class Batches:
    folder: Path
    seed: int
    transfers: int

    def first(self):
        return self._write(0, Batch("batch-0", False, APPENDED + REPLACED), self.transfers)

    def later(self, number):
        append = number % 4 != 0
        batch = Batch(f"batch-{number}", append, APPENDED if append else REPLACED)
        return self._write(number, batch, self.transfers // 500)

    def bulky(self, number):
        return self._write(number, Batch(f"batch-{number}", False, ("memos",)), MEMO_ROWS)

    def _write(self, number, batch, rows):
        with duckdb.connect(config={"threads": 1}) as db:
            salt = f"{self.seed}, {number}"
            db.execute(f"CREATE MACRO draw(i, stream, n) AS (hash(concat_ws(' ', i, stream, {salt})) % n)::BIGINT")
            for table in batch.tables:
                path = file(self.folder, batch.key, table)
                path.parent.mkdir(parents=True, exist_ok=True)
                template = MEMOS if table == "memos" else TABLES[table]
                select = template.format(batch=number, rows=rows, accounts=self.transfers // 20)
                db.execute(f"COPY ({select}) TO '{path}'")
        return batch
