"""DuckDB, as the judge of answers and as the peer to beat."""

import statistics
import threading
import time

import duckdb

from engine import TABLES

# DuckDB's own join order runs out of memory on some rings. The order in which the queries are written never does.
WRITTEN_ORDER = "SET disabled_optimizers = 'join_order,build_side_probe_side'"
OWN_ORDER = "SET disabled_optimizers = ''"


class Oracle:
    def __init__(self, data):
        self.db = duckdb.connect(config={"temp_directory": str(data.parent / "duckdb-spill")})
        self.answers = {}
        self.db.execute("SET enable_progress_bar = false")
        for table in TABLES:
            self.db.execute(f"CREATE VIEW {table} AS FROM '{data / table}/*.parquet'")

    def difference(self, sql, result):
        """How many rows the Parquet files in `result` lack, and how many they have too many, as multisets."""
        if sql not in self.answers:
            self.db.execute(WRITTEN_ORDER)
            self.db.execute(f"CREATE OR REPLACE TABLE latest AS {sql}")
            self._keep_latest(sql)
        expected, actual = self.answers[sql], f"read_parquet('{result}/*.parquet')"
        return tuple(
            self.db.execute(f"SELECT count(*) FROM (FROM {left} EXCEPT ALL FROM {right})").fetchone()[0]
            for left, right in ((expected, actual), (actual, expected))
        )

    def seconds(self, sql, runs):
        """The times of the better of the written join order and DuckDB's own, over the same Parquet files."""
        written = [self._time(WRITTEN_ORDER, sql) for _ in range(runs)]
        if float("inf") not in written:
            self._keep_latest(sql)
        own = []
        while len(own) < runs and float("inf") not in own:
            own.append(self._time(OWN_ORDER, sql, give_up_after=max(written)))
        return written if float("inf") in own else min(written, own, key=statistics.median)

    def _keep_latest(self, sql):
        self.answers[sql] = f"answer_{len(self.answers)}"
        self.db.execute(f"ALTER TABLE latest RENAME TO {self.answers[sql]}")

    def _time(self, order, sql, give_up_after=None):
        self.db.execute(order)
        alarm = threading.Timer(give_up_after, self.db.interrupt)
        alarm.daemon = True
        alarm.start()
        start = time.perf_counter()
        try:
            self.db.execute(f"CREATE OR REPLACE TABLE latest AS {sql}")
            return time.perf_counter() - start
        except (duckdb.InterruptException, duckdb.OutOfMemoryException):
            return float("inf")
        finally:
            alarm.cancel()
