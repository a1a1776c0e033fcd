"""DuckDB, over the very files that the clients loaded."""

import functools
import re

import duckdb

import workload


class Oracle:
    def __init__(self):
        self._db = duckdb.connect(config={"threads": 4})
        # The queries are written in a good join order, and DuckDB's own can run out of memory on rings.
        self._db.execute(
            "SET disabled_optimizers = 'join_order,build_side_probe_side'; SET enable_progress_bar = false"
        )
        self._answers = {}

    def difference(self, name, tables, result):
        """How many rows of the query's answer the Parquet files in `result` lack, and how many they have too many."""
        expected, actual = self._answer(workload.judged_sql(name), tables), f"read_parquet('{result}/*.parquet')"
        return tuple(
            self._count(f"(FROM {left} EXCEPT ALL FROM {right})")
            for left, right in ((expected, actual), (actual, expected))
        )

    def answer(self, name, tables):
        """The rows of a small answer, in order."""
        return sorted(map(list, self._db.execute(f"FROM {self._answer(workload.sql(name), tables)}").fetchall()))

    @functools.cache
    def rows(self, files):
        return self._count(f"'{files}'")

    def _count(self, relation):
        return self._db.execute(f"SELECT count(*) FROM {relation}").fetchone()[0]

    def _answer(self, sql, tables):
        used = tuple((table, files) for table, files in tables.items() if re.search(rf"(FROM|JOIN) {table}\b", sql))
        if (sql, used) not in self._answers:
            for table, files in used:
                self._db.execute(
                    f"CREATE OR REPLACE VIEW {table} AS FROM read_parquet({[str(file) for file in files]})"
                )
            answer = self._answers[sql, used] = f"answer_{len(self._answers)}"
            self._db.execute(f"CREATE TABLE {answer} AS {sql}")
        return self._answers[sql, used]
