"""Finds every transfer that a hunt can use when it starts from a few chosen accounts, its origins.

All hunts walk together, a hop at a time, so that the generator makes one pass for each hop. A walk applies the hunt's
conditions on its hops, and leaves out its other tables, so it can only find too much. An origin whose neighbourhood
grows too large is given up whole.
"""

import time

from duckdb import DuckDBPyConnection

from generator import Generator
from varied import Hunt

CANDIDATE_ACCOUNTS = 500_000
RETURNED_ORIGINS, OTHER_ORIGINS = 100, 200
# Transfers to generate for one hop: the allowance of a hunt, and the most for one origin, which may overdraw it.
ROWS_EACH_HUNT, ROWS_EACH_ORIGIN = 100_000, 1_000_000


def explore(generator: Generator, hunts: dict[str, Hunt], bounds: dict[str, int]) -> dict[str, "Walk"]:
    """Gives a finished walk for each hunt, by name. The table `sample` has the results' rows below their bounds."""
    db = generator.db
    generator.accounts("candidates", f"{generator.lowest_accounts(CANDIDATE_ACCOUNTS)} UNION SELECT src FROM sample")
    walks = {name: Walk(db, f"paths_{number}", hunt) for number, (name, hunt) in enumerate(hunts.items())}
    for name, walk in walks.items():
        walk.begin(name, bounds[name])
    for hop in range(1, max((hunt.length for hunt in hunts.values()), default=0) + 1):
        walking = [walk for walk in walks.values() if hop <= walk.hunt.length]
        print(f"{time.strftime('%H:%M:%S')}     hop {hop} of {len(walking)} hunts")
        db.execute("CREATE OR REPLACE TABLE wanted (side TEXT, account BIGINT)")
        for walk in walking:
            walk.ask_for(hop)
        generator.adjacent(
            "adjacent", *(f"SELECT account FROM wanted WHERE side = '{side}'" for side in ("src", "dst"))
        )
        for walk in walking:
            walk.extend(hop)
    return walks


class Walk:
    """A table of paths. Its columns hold whole rows under the hunt's aliases, so the hunt's conditions fit them."""

    def __init__(self, db: DuckDBPyConnection, table: str, hunt: Hunt) -> None:
        self.db, self.table, self.hunt = db, table, hunt
        self.start = " AND ".join(hunt.tables["s"][1]) if "s" in hunt.tables else "true"
        self.origins: set[int] = set()

    def begin(self, name: str, bound: int) -> None:
        """Origins are accounts that the result names, and in turn with them accounts drawn without regard to it."""

        def draw(condition: str, count: int) -> str:
            return f"""SELECT s, row_number() OVER (ORDER BY hash(account_id, '{name}')) AS rank
                FROM candidates s WHERE account_id < {bound} AND {condition} QUALIFY rank <= {count}"""

        returned = draw(f"account_id IN (SELECT src FROM sample WHERE name = '{name}')", RETURNED_ORIGINS)
        self.db.execute(
            f"""CREATE TABLE {self.table} AS SELECT s, min(rank) AS rank
            FROM (({returned}) UNION ALL ({draw(self.start, OTHER_ORIGINS)})) GROUP BY s"""
        )
        self.origins = {origin for (origin,) in self.db.execute(f"SELECT s.account_id FROM {self.table}").fetchall()}

    def ask_for(self, hop: int) -> None:
        side, account = self._entry(hop)
        costs = self.db.execute(
            f"""SELECT origin, sum(transfers_with_{side}(account))
            FROM (SELECT DISTINCT s.account_id AS origin, rank, {account} AS account FROM {self.table})
            GROUP BY origin, rank ORDER BY rank, origin"""
        ).fetchall()
        spent = 0
        for origin, rows in costs:
            if spent < ROWS_EACH_HUNT and rows <= ROWS_EACH_ORIGIN:
                spent += rows
            else:
                self.origins.remove(origin)
        self.db.execute(
            f"DELETE FROM {self.table} WHERE s.account_id NOT IN (SELECT unnest(?::BIGINT[]))", [list(self.origins)]
        )
        self.db.execute(f"INSERT INTO wanted SELECT DISTINCT '{side}', {account} FROM {self.table}")

    def extend(self, hop: int) -> None:
        side, account = self._entry(hop)
        conditions = " AND ".join([f"t{hop}.{side} = {account}", self.start, *self.hunt.tables[f"t{hop}"][1]])
        self.db.execute(
            f"""CREATE OR REPLACE TABLE {self.table} AS
            SELECT p.*, t{hop} FROM {self.table} p JOIN adjacent t{hop} ON {conditions}"""
        )

    def transfer_ids(self) -> str:
        """SQL for the transfers of all whole paths."""
        ids = ", ".join(f"t{hop}.transfer_id" for hop in range(1, self.hunt.length + 1))
        return f"SELECT unnest([{ids}]) FROM {self.table}"

    def _entry(self, hop: int) -> tuple[str, str]:
        """The column by which a hop's transfers are found, and its value. A ring's last hop is found by its payee."""
        if hop == self.hunt.length and self.hunt.form["shape"].startswith("ring"):
            return "dst", "s.account_id"
        before = dict(self.hunt.steps()).get(hop)
        return "src", f"t{before}.dst" if before else "s.account_id"
