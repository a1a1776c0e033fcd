"""DuckDB's answers and times for one data set, kept on disk so that DuckDB runs each query only once.

Each query has a JSON file that is named by a hash of its text. It holds the number of rows, a digest of them that does
not depend on their order, and DuckDB's seconds, CPU seconds and join order for each number of cores. A small answer is
also kept as Parquet, which lets a failed check say which rows differ.
"""

import functools
import hashlib
import json
import os

import duckdb

import engine
import oracle

MOST_ROWS_KEPT = 100_000


class KeptAnswers:
    def __init__(self, tables, memory=None, native=True):
        self.folder = tables.work / f"answers-{tables.label}"
        self.tables, self.memory, self.native = tables, memory, native
        self.reader = duckdb.connect(config={"threads": engine.cores()})
        self.reader.execute("SET enable_progress_bar = false")

    def has(self, sql):
        return self._file(sql, "json").exists()

    def keep(self, sql):
        """Has DuckDB answer the query, unless its answer is kept already."""
        if not self.has(sql):
            self._oracle.answer(sql)
            self._save(sql, costs={})

    def cost(self, sql):
        """DuckDB's time on these cores, over native tables and in its better join order."""
        costs, cores = self._costs(sql), str(engine.cores())
        if cores not in costs:
            (costs[cores],) = self._oracle.costs(sql, runs=1)
            self._save(sql, costs)
        return costs[cores]

    def check(self, sql, result):
        """Whether the Parquet files in the folder `result` hold the answer, as a multiset. If not, prints why."""
        self.keep(sql)
        if fault := self.fault(sql, result):
            print(f"WRONG {result}: {fault}")
        return not fault

    def release_memory(self):
        """Drops DuckDB's tables. They are loaded again if it has to answer another query."""
        if loaded := vars(self).pop("_oracle", None):
            loaded.db.close()

    def fault(self, sql, result):
        """Why the folder does not hold the kept answer, or None if it does."""
        if not any(result.glob("*.parquet")):
            return "there is no result"
        kept, actual = self._read(sql), f"read_parquet('{result}/*.parquet')"
        rows, digest = summarise(self.reader, actual)
        if (rows, digest) == (kept["rows"], kept["digest"]):
            return None
        fault = f"its {rows:,} rows are not the {kept['rows']:,} expected"
        if (file := self._file(sql, "parquet")).exists():
            missing, extra = self._count_lacking(f"'{file}'", actual), self._count_lacking(actual, f"'{file}'")
            fault += f": {missing:,} are missing and {extra:,} too many, against {file}"
        return fault

    @functools.cached_property
    def _oracle(self):
        return oracle.Oracle(self.tables, native=self.native, memory=self.memory)

    def _count_lacking(self, whole, part):
        return self.reader.execute(f"SELECT count(*) FROM ({as_text(whole)} EXCEPT ALL {as_text(part)})").fetchone()[0]

    def _save(self, sql, costs):
        self.folder.mkdir(parents=True, exist_ok=True)
        rows, digest = summarise(self._oracle.db, "answer")
        if rows <= MOST_ROWS_KEPT:
            self._oracle.db.execute(f"COPY answer TO '{self._file(sql, 'parquet')}'")
        facts = {"sql": sql, "rows": rows, "digest": digest, "best_runs": costs, "duckdb": duckdb.__version__}
        unfinished = self._file(sql, f"{os.getpid()}.tmp")
        unfinished.write_text(json.dumps(facts))
        unfinished.replace(self._file(sql, "json"))

    def _costs(self, sql):
        kept = self._read(sql).get("best_runs", {}) if self.has(sql) else {}
        return {cores: oracle.Cost(*cost) for cores, cost in kept.items()}

    def _read(self, sql):
        return json.loads(self._file(sql, "json").read_text())

    def _file(self, sql, suffix):
        return self.folder / f"{hashlib.sha256(sql.encode()).hexdigest()[:16]}.{suffix}"


def as_text(relation):
    """Each row as one text, in which the engines' widths of integers and decimals make no difference."""
    return f"SELECT json_array(*COLUMNS(*)) AS line FROM (SELECT COLUMNS(*)::VARCHAR FROM {relation})"


def summarise(db, relation):
    """The number of rows, and the sum of their hashes. Unlike an exclusive or, a sum notices a row that occurs twice."""
    hashes = "coalesce(sum(md5_number_lower(line::VARCHAR)), 0)::VARCHAR"
    return db.execute(f"SELECT count(*), {hashes} FROM ({as_text(relation)})").fetchone()
