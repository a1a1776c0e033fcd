"""`reach`, `shortest_paths` and `components` against DuckDB's best recursive query, and a sweep against one by hand.

Each is asked in one open shell, first to warm up. DuckDB has the table in memory, and runs in turn with us.
"""

import argparse
import itertools
import statistics
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

import analyst
import engine
import tables
from cold_night import ClusterMeter
from cpu_timeline import cpu_seconds
from record import Record

EDGES = "TABLE(transfers), 'src', 'dst'"
VISITS = "SELECT count(*) AS visits, sum(length) AS hops, sum((start % 9973 + account % 9973) * length) AS digest"
GROUPS = "SELECT count(*) AS accounts, sum(component % 9973) AS digest"

SWEPT = """SELECT a.src, count(*) AS chains FROM transfers a JOIN transfers b ON b.src = a.dst
WHERE a.amount >= {smallest} AND b.amount >= {smallest} AND b.ts > a.ts
  AND b.ts <= a.ts + INTERVAL 1 HOUR * {hours} {loosest}"""
SWEPT_ROWS = itertools.product(range(20000, 35000, 1000), range(6, 66, 6), range(1, 11))
VALUES = f"VALUES {', '.join(map(str, SWEPT_ROWS))}"
NAMES = "p(smallest, hours, fewest)"

Rows = list[list[str]]


class Cost(NamedTuple):
    wall: float
    cpu: float


class Question(NamedTuple):
    ours: str
    duckdbs: list[str]


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--warm-up", type=int, default=10, help="earlier runs of each question, which are only printed (default: 10)"
    )
    parser.add_argument("--only", default="", help="take the questions that have this in their names")


def reach(starts: str, length: int) -> Question:
    step = f"FROM r JOIN transfers t ON t.src = r.account WHERE r.length < {length} AND t.dst IS NOT NULL"
    first = f"SELECT account, account, 0 FROM ({starts})"
    keyed = f"""WITH RECURSIVE r(start, account, length) USING KEY (start, account) AS ({first} UNION ALL
        SELECT {{}} r.start, t.dst, r.length + 1 {step}
        AND NOT EXISTS (FROM recurring.r v WHERE v.start = r.start AND v.account = t.dst))
        {VISITS} FROM r WHERE length > 0"""
    plain = f"""WITH RECURSIVE r(start, account, length) AS ({first} UNION SELECT r.start, t.dst, r.length + 1 {step})
        {VISITS} FROM (SELECT start, account, min(length) AS length FROM r GROUP BY ALL) WHERE length > 0"""
    ours = f"{VISITS} FROM reach({EDGES}, from => TABLE({starts}), max_length => {length})"
    return Question(ours, [keyed.format("DISTINCT"), keyed.format(""), plain])


def search(start: int, target: int) -> str:
    """DuckDB's table `r` of visits. Like ours, an account is reached from the least of its nearest payers."""
    return f"""WITH RECURSIVE r(account, length, payer) USING KEY (account) AS (
        SELECT {start}::BIGINT, 0, NULL::BIGINT UNION ALL
        SELECT t.dst, min(r.length) + 1, min(t.src) FROM r JOIN transfers t ON t.src = r.account
        WHERE r.length < 10 AND NOT EXISTS (FROM recurring.r v WHERE v.account = t.dst)
        AND NOT EXISTS (FROM recurring.r v WHERE v.account = {target}) GROUP BY t.dst)"""


def shortest_path(start: int, target: int) -> Question:
    traced = f"""{search(start, target)}, back AS (FROM r WHERE account = {target}
        UNION ALL SELECT r.* FROM back JOIN r ON r.account = back.payer)
        SELECT string_agg(account, '>' ORDER BY length) FROM back"""
    ours = f"SELECT array_join(accounts, '>') AS trail FROM shortest_paths({EDGES}, from => {start}, to => {target})"
    return Question(ours, [traced])


def components() -> Question:
    labels = f"""WITH RECURSIVE e AS MATERIALIZED (
        SELECT src, dst FROM transfers UNION ALL SELECT dst, src FROM transfers),
        c(account, component) USING KEY (account) AS (SELECT src, least(src, min(dst)) FROM e GROUP BY src UNION ALL
        SELECT e.dst, min(c.component) FROM c JOIN e ON e.src = c.account JOIN recurring.c v ON v.account = e.dst
        WHERE c.component < v.component GROUP BY e.dst) {GROUPS} FROM c"""
    return Question(f"{GROUPS} FROM components({EDGES})", [labels])


def questions(db: Any) -> dict[str, Question]:
    """The start is the payer of the first transfer, and a target is the least account at its distance."""
    (start,) = db.execute("SELECT arg_min(src, transfer_id) FROM transfers").fetchone()
    targets = dict(db.execute(f"{search(start, -1)} SELECT length, min(account) FROM r GROUP BY length").fetchall())
    watchlist = "SELECT account_id AS account FROM accounts WHERE account_id % 6000 = 7"
    return {
        "reach, 1 start, 6 hops": reach(f"SELECT CAST({start} AS BIGINT) AS account", 6),
        "reach, a watchlist, 2 hops": reach(watchlist, 2),
        **{f"shortest_paths, {hops} hops": shortest_path(start, targets[hops]) for hops in (4, 5) if hops in targets},
        "components": components(),
    }


def sweep_and_by_hand() -> tuple[str, str]:
    """The writer by hand also filters by the loosest values, as a sweep does."""
    swept = SWEPT.format(smallest=":smallest", hours=":hours", loosest="")
    loosest = "AND a.amount >= 20000 AND b.amount >= 20000 AND b.ts <= a.ts + INTERVAL 60 HOUR"
    joined = SWEPT.format(smallest="smallest", hours="hours", loosest=loosest).replace(
        "\nWHERE", f" CROSS JOIN ({VALUES}) AS {NAMES} WHERE"
    )
    return (
        f"SWEEP ({VALUES} AS {NAMES}) {swept} GROUP BY a.src HAVING count(*) >= :fewest",
        joined.replace("SELECT", "SELECT smallest, hours, fewest,", 1) + " GROUP BY ALL HAVING count(*) >= fewest",
    )


class Shell:
    def __init__(self, system: engine.Engine, is_cluster: bool) -> None:
        self.process = system.open_shell()
        self.meter = ClusterMeter(system) if is_cluster else None

    def cpu(self) -> float:
        return cpu_seconds(Path(f"/proc/{self.process.pid}")) + sum(
            self.meter.cpu_seconds_by_role().values() if self.meter else ()
        )

    def rows(self, sql: str) -> Rows:
        if (answer := analyst.ask(self.process, sql)) is None:
            sys.exit(f"The shell ended on:\n{sql}")
        return [[str(value) for value in row.values()] for row in answer]


def timed(answer: Callable[[str], Rows], cpu: Callable[[], float], sql: str, expected: Rows) -> Cost:
    cpu_start, start = cpu(), time.perf_counter()
    rows = answer(sql)
    cost = Cost(time.perf_counter() - start, cpu() - cpu_start)
    if rows != expected:
        sys.exit(f"WRONG: {rows} is not {expected}, so no ratio counts. The query was:\n{sql}")
    return cost


def compare(record: Record, label: str, runs: list[tuple[Cost, Cost]]) -> None:
    for unit, name in enumerate(("wall", "CPU")):
        ours, theirs = ([max(pair[side][unit], 0.001) for pair in runs] for side in (0, 1))
        record.ratio(
            f"{label}, {name} {statistics.median(ours):.2f} s / {statistics.median(theirs):.2f} s", ours, theirs
        )


def measure_question(
    options: argparse.Namespace, record: Record, shell: Shell, db: Any, name: str, asked: Question
) -> None:
    def answer(sql: str) -> Rows:
        return [[str(value) for value in row] for row in db.execute(sql).fetchall()]

    expected = answer(asked.duckdbs[0])
    best = min(asked.duckdbs, key=lambda sql: timed(answer, time.process_time, sql, expected))
    warming = [timed(shell.rows, shell.cpu, asked.ours, expected) for _ in range(options.warm_up)]
    print(f"{name}: {expected[0]}; warming up took", ", ".join(f"{cost.wall:.2f}" for cost in warming), "s")
    runs = [
        (timed(shell.rows, shell.cpu, asked.ours, expected), timed(answer, time.process_time, best, expected))
        for _ in range(options.runs)
    ]
    compare(record, f"{name}: ours / DuckDB", runs)


def measure_sweep(options: argparse.Namespace, record: Record, system: engine.Engine) -> None:
    """Each is a command of its own, as a back-test is."""
    seconds: list[list[float]] = [[], []]
    variants = sweep_and_by_hand()
    for run in range(options.runs):
        for side, sql in enumerate(variants):
            out, start = record.folder / f"sweep-{side}-{run}", time.perf_counter()
            system.run("query", sql, "--out", out)
            seconds[side].append(time.perf_counter() - start)
            record.expect(out, variants[1])
    medians = " / ".join(f"{statistics.median(side):.1f} s" for side in seconds)
    record.ratio(f"a sweep of 1,500 rows / by hand, wall {medians}", *seconds)


def measure(options: argparse.Namespace, record: Record) -> None:
    from oracle import Oracle  # Needs DuckDB, which other benchmarks can do without.

    source = tables.of(options)
    db = Oracle(source, native=True, memory=options.duckdb_memory).db
    with engine.opened(options) as system:
        system.load(source)
        shell = Shell(system, is_cluster=bool(options.machines))
        try:
            for name, asked in questions(db).items():
                if options.only in name:
                    measure_question(options, record, shell, db, name, asked)
        finally:
            shell.process.communicate()
        if options.only in "sweep":
            measure_sweep(options, record, system)
