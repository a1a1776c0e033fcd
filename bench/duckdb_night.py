"""A night as DuckDB runs it: four queries at a time over native tables, each result written as Parquet."""

import collections
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb

from answers import KeptAnswers
from oracle import Cost, Oracle

IN_FLIGHT = 4


class DuckDbNight:
    """Neither loading the tables nor finding each query's better join order is on the clock."""

    name = "DuckDB"

    def __init__(self, answers: KeptAnswers, queries: dict[Path, str]) -> None:
        self.answers, self.queries = answers, queries
        self.queries_by_order = collections.defaultdict(list)
        for sql in queries.values():
            self.queries_by_order[answers.cost(sql).order].append(sql)

    def time(self) -> Cost:
        """The join order is a setting of the whole database, so the queries of one order run before the other's."""
        with Oracle(self.answers.tables, native=True, memory=self.answers.memory).db as database:
            start, cpu_start = time.perf_counter(), time.process_time()
            for order, group in self.queries_by_order.items():
                database.execute(order)
                run_together(database, group, self.answers.tables.work)
            return Cost(time.perf_counter() - start, time.process_time() - cpu_start)


def run_together(database: duckdb.DuckDBPyConnection, queries: list[str], work: Path) -> None:
    """A query that runs out of memory beside others runs again alone, at the end."""
    with ThreadPoolExecutor(IN_FLIGHT) as pool:
        attempts = [(sql, pool.submit(run_query, database, sql, work)) for sql in queries]
    for sql, attempt in attempts:
        try:
            attempt.result()
        except duckdb.OutOfMemoryException:
            print("DuckDB ran out of memory, and runs one query again alone.")
            run_query(database, sql, work)


def run_query(database: duckdb.DuckDBPyConnection, sql: str, work: Path) -> None:
    with database.cursor() as session, tempfile.TemporaryDirectory(dir=work) as out:
        session.sql(sql).write_parquet(f"{out}/result.parquet")
