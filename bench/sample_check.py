"""Checks a sample of a varied night's results against DuckDB, at sizes where DuckDB cannot hold the tables.

DuckDB runs each query's own text over two small sets of transfers, which come from the generator, not from the store:

- The planted rings. A list must hold exactly their tuples, all of them, which a digest shows. An aggregate must be at
  least what they alone give.
- The transfers that the sample's rows name, and the neighbourhoods of some origins. A list's sample must equal that
  answer as a multiset, and an aggregate must equal it for those origins.

A query only gains tuples from more transfers, which is why an answer over some of them is a part of the whole answer.
"""

import collections
import json
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

import duckdb

import engine
import neighbourhood
import night_folder
import sample
import varied
from generator import Generator

KEYS = {"src", "dst", "channel", "origin", "via"}
TOP = 100

Row = tuple[Any, ...]


class Finding(NamedTuple):
    faults: list[str]
    counts: collections.Counter[str]


class SampleCheck:
    def __init__(
        self, folder: Path, transfers: int, seed: int, queries: int, query_seed: int, memory: str | None = None
    ) -> None:
        self.results = json.loads((folder / "results.json").read_text())
        drawn = enumerate(varied.draw_with_hunts(queries, query_seed))
        self.queries = {night_folder.result_path(number, name): (sql, hunt) for number, (name, sql, hunt) in drawn}
        settings = {"threads": engine.cores(), "temp_directory": str(folder / "spill")}
        self.db = duckdb.connect(config=settings | ({"memory_limit": memory} if memory else {}))
        self.db.execute("SET enable_progress_bar = false")
        self.db.execute(f"CREATE TABLE sample AS FROM '{folder}/rows/*.parquet' ORDER BY name")
        self.generator = Generator(self.db, transfers, seed)
        self.walks: dict[str, neighbourhood.Walk] = {}

    def run(self, neighbourhoods: int) -> dict[str, Any]:
        """Counts what was compared. `wrong` has the faults of each wrong answer, by its query's name."""
        announce("exploring neighbourhoods")
        self._explore(neighbourhoods)
        announce("generating their rows and the planted rings")
        self._generate_tables()
        announce("comparing answers")
        with ThreadPoolExecutor(engine.cores()) as threads:
            findings = dict(zip(self.results, threads.map(self._check, self.results), strict=True))
        counts = collections.Counter(answers_checked=0)
        for finding in findings.values():
            counts.update(finding.counts)
        return dict(counts) | {"wrong": {name: finding.faults for name, finding in findings.items() if finding.faults}}

    def _explore(self, count: int) -> None:
        """A result without origins, such as a sum for each channel, has no part that a neighbourhood decides."""
        hunts = {name: self.queries[name][1] for name in sorted(self.results)}
        names = [name for name, hunt in hunts.items() if hunt and hunt.form["output"] != "by channel"]
        chosen = random.Random(1).sample(names, min(count, len(names)))
        bounds = {name: self.results[name]["bound"] for name in chosen}
        self.walks = neighbourhood.explore(self.generator, {name: hunts[name] for name in chosen}, bounds)

    def _generate_tables(self) -> None:
        db, generator = self.db, self.generator
        db.execute(f"CREATE TABLE named AS SELECT name, unnest([{', '.join(sample.HOPS)}]) AS id FROM sample")
        for name, walk in self.walks.items():
            db.execute(f"INSERT INTO named SELECT ?, * FROM ({walk.transfer_ids()})", [name])
        generator.transfers("planted", generator.planted_ids())
        for shape in varied.CHOICES["shape"]:  # So that each query joins only the planted rings of its own shape.
            tuples = f"WITH transfers AS (FROM planted) FROM ({varied.loosest(shape).sql()})"
            ids = f"SELECT unnest(list_value(*COLUMNS('hop'))) FROM ({tuples})"
            db.execute(f"CREATE TABLE planted_{shape} AS FROM planted WHERE transfer_id IN ({ids})")
        generator.transfers("found", "SELECT id FROM named")
        db.execute(
            """CREATE TABLE known AS
            SELECT DISTINCT name, found.* FROM named JOIN found ON id = transfer_id ORDER BY name"""
        )
        for table in ("known", "planted", *(f"planted_{shape}" for shape in varied.CHOICES["shape"])):
            parties = f"SELECT unnest([src, dst]) FROM {table}"
            generator.accounts(f"{table}_accounts", parties)
            generator.devices(f"{table}_devices", parties)

    def _check(self, name: str) -> Finding:
        sql, hunt = self.queries[name]
        planted = f"planted_{hunt.form['shape']}" if hunt else "planted"
        with self.db.cursor() as db:
            result = SampledResult(db, name, sql, self.results[name], planted)
            origins = self.walks[name].origins if name in self.walks else set()
            return result.check(origins)


class SampledResult:
    def __init__(self, db: duckdb.DuckDBPyConnection, name: str, sql: str, facts: dict[str, Any], planted: str) -> None:
        """`planted` names a table of the planted transfers that the query may use."""
        self.db, self.name, self.sql, self.facts, self.planted = db, name, sql, facts, planted
        self.is_top = f"LIMIT {TOP}" in sql
        self.columns = [column[0] for column in db.execute(f"DESCRIBE {self._over(planted, sql)}").fetchall()]
        self.key_length = sum(column in KEYS for column in self.columns)
        self.rows = db.execute(f"SELECT {', '.join(self.columns)} FROM sample WHERE name = ?", [name]).fetchall()
        self.faults: list[str] = []
        self.counts: collections.Counter[str] = collections.Counter()

    def check(self, origins: set[int]) -> Finding:
        if self.facts["rows"] != self.facts["reported_rows"]:
            self.faults.append(
                f"its files hold {self.facts['rows']} rows, and it reported {self.facts['reported_rows']}"
            )
        is_list = "hop1" in self.columns
        if is_list:
            self._compare_planted_digest()
            self._compare(self.rows, self._answer("known", self.sql))
        else:
            self._require_planted()
            self._compare_origins(origins)
        self.counts["answers_checked" if is_list or origins else "answers_only_bounded"] += 1
        self.counts.update(origins_answered_in_full=len(origins), answers_with_origins=int(bool(origins)))
        return Finding(self.faults, self.counts)

    def _compare_planted_digest(self) -> None:
        absent = "".join(f", NULL AS {hop}" for hop in sample.HOPS if hop not in self.columns)
        rows, digest = self.db.execute(
            f"""SELECT count(*), coalesce(sum(('0x' || {sample.ROW_HASH})::BIGINT), 0)
            FROM (SELECT *{absent} FROM ({self._over(self.planted, self.sql)}))"""
        ).fetchall()[0]
        self.counts["planted_rows"] += rows
        if (rows, digest) != (self.facts["planted_rows"], int(self.facts["planted_digest"])):
            self.faults.append(f"its {self.facts['planted_rows']} planted tuples are not the {rows} expected")

    def _require_planted(self) -> None:
        """An aggregate's keys come first, and every other column can only grow with more transfers."""
        groups = {row[: self.key_length]: row for row in self.rows}
        if len(groups) < len(self.rows):
            self.faults.append("a group occurs twice")
        planted = self._answer(self.planted, self.sql)
        self.counts["planted_rows"] += len(planted)
        for least in planted:
            row = groups.get(least[: self.key_length])
            if (
                any(ours < theirs for ours, theirs in zip(row, least, strict=True))
                if row
                else self._makes_the_cut(least)
            ):
                self.faults.append(f"the planted rings alone give {show(least)}, and it has {show(row)}")
                return

    def _compare_origins(self, origins: set[int]) -> None:
        if origins:
            expected = [row for row in self._answer("known", self.sql.replace(f"LIMIT {TOP}", "")) if row[0] in origins]
            actual = [row for row in self.rows if row[0] in origins]
            self._compare(actual, [row for row in expected if self._makes_the_cut(row) or row in actual])

    def _makes_the_cut(self, row: Row) -> bool:
        """Whether a true row must be in the result, which a full list of the largest sums may deny."""
        if not self.is_top or len(self.rows) < TOP:
            return True
        return (-row[1], row[0]) < max((-sent, src) for src, sent in self.rows)

    def _compare(self, actual: list[Row], expected: list[Row]) -> None:
        self.counts["rows_compared"] += len(expected)
        found, wanted = collections.Counter(actual), collections.Counter(expected)
        for rows, fault in ((wanted - found, "missing"), (found - wanted, "too many")):
            if rows:
                self.faults.append(f"{rows.total()} {fault}, such as {show(next(iter(rows)))}")

    def _answer(self, table: str, sql: str) -> list[Row]:
        """The part of the answer over that table's transfers which belongs in the sample."""
        in_sample = f"src < {self.facts['bound']}" if "src" in self.columns else "true"
        return self.db.execute(f"FROM ({self._over(table, sql)}) WHERE {in_sample}").fetchall()

    def _over(self, table: str, sql: str) -> str:
        own = f"SELECT * EXCLUDE (name) FROM known WHERE name = '{self.name}'" if table == "known" else f"FROM {table}"
        tables = {"transfers": own, "accounts": f"FROM {table}_accounts", "devices": f"FROM {table}_devices"}
        views = ", ".join(f"{name} AS NOT MATERIALIZED ({rows})" for name, rows in tables.items())
        return f"WITH {views} FROM (\n{sql})"


def announce(phase: str) -> None:
    print(f"{time.strftime('%H:%M:%S')}   {phase}")


def show(row: Row | None) -> str:
    return f"({', '.join(map(str, row))})" if row else "nothing"
