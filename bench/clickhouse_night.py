"""A night as ClickHouse runs it: four queries at a time over MergeTree tables, each result written as Parquet.

An untimed trial first runs each query alone, finds the better of its written join order and ClickHouse's own, and
checks its answer. Only the queries that pass are timed, so ClickHouse is charged for the others as for an average one.
The trials' outcomes and the tables are kept under --work.
"""

import hashlib
import json
import multiprocessing
import re
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

import clickhouse_sql
import engine
from answers import KeptAnswers
from duckdb_night import IN_FLIGHT
from oracle import FIRST_TRY_SECONDS, HALF_OF_MEMORY, Cost

SETTINGS = {
    "join_use_nulls": 1,
    "group_by_use_nulls": 1,
    "prefer_column_name_to_alias": 1,
    "aggregate_functions_null_for_empty": 1,
    "session_timezone": "UTC",
    "max_threads": engine.cores(),
    "max_memory_usage_for_user": HALF_OF_MEMORY,
}
"""The first five give standard SQL's answers, and the last two give it what DuckDB has."""

WRITTEN_ORDER = "SET query_plan_optimize_join_order_limit = 0"
OWN_ORDER = "SET query_plan_optimize_join_order_limit = DEFAULT"
MOST_VALUES_IN_A_DICTIONARY = 10_000
MOST_NAMED = 10
RESULT = "result.parquet"
OUT_OF_MEMORY = "MEMORY_LIMIT_EXCEEDED"


class Trial(NamedTuple):
    order: str
    fault: str | None


class ClickHouseNight:
    name = "ClickHouse"

    def __init__(self, answers: KeptAnswers, queries: dict[Path, str]) -> None:
        self.answers, tables = answers, answers.tables
        self.database = Database(tables.work / f"clickhouse-{tables.label}")
        in_own_process(self.database.load, {name: tables.local() / name for name in tables.names})
        self.trials = self._trials(set(queries.values()))
        self.failed = {name: fault for name, sql in queries.items() if (fault := self.trials[sql].fault)}
        self.queries = {name: sql for name, sql in queries.items() if name not in self.failed}

    def failures(self) -> list[str]:
        """Prints each query that ClickHouse cannot run and why, and gives the lines for the summary."""
        for name, why in self.failed.items():
            print(f"  ClickHouse cannot run {name}: {why}")
        names = [str(name) for name in self.failed]
        more = f", and {len(names) - MOST_NAMED} more that are named above" if len(names) > MOST_NAMED else ""
        count = f"ClickHouse cannot run {len(names)} of {len(names) + len(self.queries)} queries"
        return [f"{count}: {', '.join(names[:MOST_NAMED])}{more}"] if names else []

    def time(self) -> Cost:
        """Exits if a query that passed its trial now has a wrong answer."""
        with tempfile.TemporaryDirectory(dir=self.answers.tables.work) as out:
            results = {Path(out, name): (sql, self.trials[sql].order) for name, sql in self.queries.items()}
            cost: Cost = in_own_process(self.database.run_together, results)
            for name, sql in self.queries.items():
                if fault := self._fault(sql, Path(out, name)):
                    sys.exit(f"{name} passed its trial in ClickHouse, and now has {fault}.")
        return cost

    def _trials(self, queries: set[str]) -> dict[str, Trial]:
        """A kept trial holds for one translator, one set of settings and one number of cores."""
        rules = Path(clickhouse_sql.__file__).read_bytes() + Path(__file__).read_bytes()
        file = self.database.folder / f"trials-{engine.cores()}-{hashlib.sha256(rules).hexdigest()[:16]}.json"
        trials = {sql: Trial(*kept) for sql, kept in json.loads(file.read_text()).items()} if file.exists() else {}
        with tempfile.TemporaryDirectory(dir=self.answers.tables.work) as out:
            results = {Path(out, str(number)): sql for number, sql in enumerate(queries - trials.keys())}
            for result, (order, error) in in_own_process(self.database.try_each, results).items():
                trials[results[result]] = Trial(order, error or self._fault(results[result], result))
        file.write_text(json.dumps(trials))
        return trials

    def _fault(self, sql: str, result: Path) -> str | None:
        """ClickHouse has no timestamps without a zone, so the zone is first taken off its result's."""
        (result / "plain").mkdir()
        with self.answers.reader.cursor() as reader:
            rows = reader.read_parquet(str(result / RESULT))
            columns = (
                f"make_timestamp(epoch_us(#{number}))" if str(kind) == "TIMESTAMP WITH TIME ZONE" else f"#{number}"
                for number, kind in enumerate(rows.types, 1)
            )
            rows.select(", ".join(columns)).write_parquet(str(result / "plain" / RESULT))
        fault = self.answers.fault(sql, result / "plain")
        return f"a wrong answer: {fault}" if fault else None


def in_own_process(function: Callable[..., Any], *arguments: object) -> Any:
    """ClickHouse keeps its caches and threads for as long as its process lives, and they must not crowd our night."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as process:
        return process.submit(function, *arguments).result()


class Database:
    """ClickHouse, embedded by chDB, over one folder."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder

    def load(self, sources: dict[str, Path]) -> None:
        """Makes the missing tables from folders of Parquet files, and merges their parts."""
        with self._connect() as session:
            for name, source in sources.items():
                if session.query(f"EXISTS TABLE {name}", "CSV").bytes().strip() == b"0":
                    rows = f"file('{source}/*.parquet')"
                    columns = ", ".join(column_definitions(session, rows))
                    session.query(f"CREATE OR REPLACE TABLE unfinished ({columns}) ENGINE = MergeTree ORDER BY ()")
                    session.query(f"INSERT INTO unfinished SELECT * FROM {rows}")
                    session.query("OPTIMIZE TABLE unfinished FINAL")
                    session.query(f"RENAME TABLE unfinished TO {name}")

    def try_each(self, results: dict[Path, str]) -> dict[Path, Trial]:
        with self._connect():  # Keeps the database open between the queries' own connections.
            return {result: self._try(sql, result) for result, sql in results.items()}

    def run_together(self, results: dict[Path, tuple[str, str]]) -> Cost:
        """Takes each query with its order. One that runs out of memory beside others runs again alone, at the end."""
        work = [(clickhouse_sql.translate(sql), order, result) for result, (sql, order) in results.items()]
        with self._connect():
            start, cpu_start = time.perf_counter(), time.process_time()
            with ThreadPoolExecutor(IN_FLIGHT) as pool:
                attempts = [(query, pool.submit(self._run, *query)) for query in work]
            for query, attempt in attempts:
                if OUT_OF_MEMORY in str(attempt.exception()):
                    print("ClickHouse ran out of memory, and runs one query again alone.")
                    self._run(*query)
                else:
                    attempt.result()
            return Cost(time.perf_counter() - start, time.process_time() - cpu_start)

    def _try(self, sql: str, result: Path) -> Trial:
        """The second order is stopped once it has lost."""
        seconds: dict[str, float] = {}
        for order in (WRITTEN_ORDER, OWN_ORDER):
            try:
                limit = min([FIRST_TRY_SECONDS, *seconds.values()])
                seconds[order] = self._run(clickhouse_sql.translate(sql), order, result, limit)
            except (RuntimeError, clickhouse_sql.Untranslatable) as error:
                fault = re.sub(r"\s+", " ", str(error))[:300]
        return Trial(min(seconds, key=seconds.__getitem__), None) if seconds else Trial(OWN_ORDER, fault)

    def _run(self, translated: str, order: str, result: Path, most_seconds: float = 0) -> float:
        """Gives the seconds that it took."""
        result.mkdir(parents=True, exist_ok=True)
        with self._connect() as session:
            session.query(order)
            session.query(f"SET max_execution_time = {most_seconds}")
            start = time.perf_counter()
            (result / RESULT).write_bytes(session.query(translated, "Parquet").bytes())
            return time.perf_counter() - start

    def _connect(self) -> Any:
        import chdb  # Loads half a gigabyte of code, which only ClickHouse's own processes need.

        session = chdb.connect(str(self.folder))
        session.query("SET " + ", ".join(f"{name} = {value!r}" for name, value in SETTINGS.items()))
        return session


def column_definitions(session: Any, rows: str) -> list[str]:
    """As ClickHouse's manual advises: Nullable only where there are NULLs, and a dictionary for few distinct texts."""

    def ask(sql: str) -> list[list[Any]]:
        return list(json.loads(session.query(sql, "JSONCompact").bytes())["data"])

    definitions = []
    for name, declared, *_ in ask(f"DESCRIBE {rows}"):
        kind = re.sub(r"^Nullable\((.*)\)$", r"\1", declared)
        ((nulls, values),) = ask(f"SELECT countIf(`{name}` IS NULL), uniq(`{name}`) FROM {rows}")
        column = f"Nullable({kind})" if int(nulls or 0) else kind
        has_dictionary = kind == "String" and int(values or 0) <= MOST_VALUES_IN_A_DICTIONARY
        definitions.append(f"`{name}` " + (f"LowCardinality({column})" if has_dictionary else column))
    return definitions
