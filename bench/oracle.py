"""DuckDB, as the judge of answers and as the peer to beat."""

import collections
import math
import os
import shutil
import statistics
import sys
import threading
import time

import duckdb

from engine import cores

# DuckDB's own join order runs out of memory on some rings. The order in which the queries are written never does.
WRITTEN_ORDER = "SET disabled_optimizers = 'join_order,build_side_probe_side'"
OWN_ORDER = "SET disabled_optimizers = ''"
FIRST_TRY_SECONDS = 60
HALF_OF_MEMORY = os.sysconf("SC_PAGE_SIZE") * os.sysconf("SC_PHYS_PAGES") // 2
SPARKS_FUNCTIONS = {
    "array_join(x, glue)": "array_to_string(x, glue)",
    "collect_list(x)": "list(x)",
    "collect_set(x)": "list(DISTINCT x)",
    "explode(x)": "unnest(x)",
    "percentile(x, part)": "quantile_cont(x, part)",
    "size(x)": "len(x)",
    "sort_array(x)": "list_sort(x)",
    "unix_date(x)": "x - DATE '1970-01-01'",
    "unix_timestamp(x)": "epoch_us(x) // 1000000",
}

Cost = collections.namedtuple("Cost", "seconds cpu_seconds order", defaults=[None])
UNFINISHED = Cost(math.inf, math.inf)


class Oracle:
    """DuckDB over the generated tables. After each query, its table `answer` holds the result.

    It may take half of the machine's memory unless `memory` says otherwise, and a quarter of the free disk.
    """

    def __init__(self, tables, native, memory=None):
        data = tables.local()
        self.db = duckdb.connect(
            config={
                "threads": cores(),
                "memory_limit": memory or f"{HALF_OF_MEMORY}B",
                "temp_directory": str(data.parent / f"duckdb-spill-{os.getpid()}"),
                "max_temp_directory_size": f"{shutil.disk_usage(data).free // 4}B",
            }
        )
        self.db.execute("SET enable_progress_bar = false")
        for call, meaning in SPARKS_FUNCTIONS.items():
            self.db.execute(f"CREATE MACRO {call} AS {meaning}")
        for table in tables.names:
            self.db.execute(f"CREATE {'TABLE' if native else 'VIEW'} {table} AS FROM '{data / table}/*.parquet'")

    def answer(self, sql):
        """Runs the query in whichever join order can finish."""
        if all(self._run(order, sql) is UNFINISHED for order in (WRITTEN_ORDER, OWN_ORDER)):
            sys.exit(f"DuckDB ran out of memory in both join orders, on:\n{sql}")

    def costs(self, sql, runs):
        """The costs of the better of the written join order and DuckDB's own, which is stopped once it has lost."""
        for limit in (FIRST_TRY_SECONDS, math.inf):  # A bad written order must not keep DuckDB's own from being tried.
            written = self._run_often(WRITTEN_ORDER, sql, runs, limit)
            own = self._run_often(OWN_ORDER, sql, runs, min(limit, max(written).seconds))
            if finished := [costs for costs in (written, own) if UNFINISHED not in costs]:
                return min(finished, key=statistics.median_low)
        sys.exit(f"DuckDB ran out of memory in both join orders, on:\n{sql}")

    def _run_often(self, order, sql, runs, give_up_after):
        costs = []
        while len(costs) < runs and UNFINISHED not in costs:
            costs.append(self._run(order, sql, give_up_after))
        return costs

    def _run(self, order, sql, give_up_after=math.inf):
        self.db.execute(order)
        alarm = threading.Timer(min(give_up_after, threading.TIMEOUT_MAX / 2), self.db.interrupt)
        alarm.daemon = True
        alarm.start()
        start, cpu_start = time.perf_counter(), time.process_time()
        try:
            self.db.execute(f"CREATE OR REPLACE TABLE answer AS {sql}")
            return Cost(time.perf_counter() - start, time.process_time() - cpu_start, order)
        except (duckdb.InterruptException, duckdb.OutOfMemoryException):
            return UNFINISHED
        finally:
            alarm.cancel()
            alarm.join()  # A late interrupt must not strike the next statement.
