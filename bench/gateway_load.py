"""What each query of a night costs the gateway: Spark's tasks, CPU time and messages, with plans as at full size.

The tables are small, and spark.hypercube.magnify makes the planner take the main one for 6 billion rows. On each
cluster the whole night first runs untimed, which builds the layout and warms the JVMs. Then it is measured as a whole,
and then each query as a night of its own. A message is a TCP segment with data, between the gateway and an executor.
"""

import argparse
import re
import shutil
import signal
import subprocess
import sys
from pathlib import Path
from typing import NamedTuple

import cold_night
import engine
import night_folder
import race
import tables
import yardstick
from record import Record
from workloads import WORKLOADS

FULL_SCALE = 6000
WHOLE_NIGHT, EMPTY_NIGHT = "the whole night, for each query", "a night of SELECT 1"


def add_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--night", choices=WORKLOADS, default="securities", help="(default: securities)")
    add("--scale", type=int, default=2, help="millions of rows in the main table (default: 2)")
    add("--queries", type=int, default=20, help="(default: 20)")
    add("--only", metavar="TEXT", default="", help="run alone only the queries that have this in their names")
    add("--machines", nargs="+", type=int, default=[4, 16], metavar="N", help="each has one executor (default: 4 16)")
    add("--cores", default="2", help="of each executor (default: 2)")
    add("--memory", default="1g", help="of each executor (default: 1g)")
    add("--magnify", type=float, help="1 plans for the tables as they are (default: to 6 billion rows)")
    add("--warm-up", type=int, default=2, metavar="N", help="untimed nights first (default: 2)")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="a session setting")
    add("--seed", type=int, default=1)
    add("--query-seed", type=int, help="another night over the same data (default: --seed)")


class Load(NamedTuple):
    tasks: float
    cpu_seconds: float
    messages: float

    def __str__(self) -> str:
        return f"{self.tasks:8.0f}{self.cpu_seconds:8.2f}{self.messages:10.0f}"


def run(shared: argparse.Namespace) -> None:
    if min(shared.scale, shared.queries, shared.warm_up) < 1 or min(shared.machines) < 3:
        sys.exit("--scale, --queries and --warm-up must be at least 1, and --machines at least 3.")
    if not shutil.which("ss"):
        sys.exit("Messages are counted by `ss`, which is not installed. It comes with iproute2.")
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the cluster is stopped too.
    options = race.for_night(shared.night, "gateway", shared)
    factor = FULL_SCALE / options.scale if options.magnify is None else options.magnify
    record = Record.new(options)
    yardstick.write(options, record.folder / "queries", options.queries)
    settings = [*options.set, *([f"spark.hypercube.magnify={factor:g}"] if factor != 1 else [])]
    loaded = engine.Engine(["--home", record.folder / "homes" / "loaded"], options.work, settings)
    columns = {}
    try:
        loaded.load(tables.of(options))
        for machines in options.machines:
            with cold_night.fresh_copy(loaded, cold_night.Shape(machines, options.cores, options.memory)) as system:
                columns[machines] = Nights(system, record, record.folder / f"{machines}-executors").measure(options)
    finally:
        shutil.rmtree(record.folder / "homes", ignore_errors=True)
    record.figure(f"{options.night} night, scale {options.scale}, magnified {factor:g} times")
    for line in table(columns):
        record.figure(line)
    record.finish()


def table(columns: dict[int, dict[str, Load]]) -> list[str]:
    names = list(next(iter(columns.values())))
    rows = {
        "": [f"{machines} executors".rjust(26) for machines in columns],
        "query": ["   tasks   CPU s  messages" for _ in columns],
    } | {name: [str(loads[name]) for loads in columns.values()] for name in names}
    width = max(map(len, rows))
    return [name.ljust(width) + "  ".join(cells) for name, cells in rows.items()]


class Nights:
    """Those on one cluster. Their results go below `folder`."""

    def __init__(self, system: engine.Engine, record: Record, folder: Path) -> None:
        self.system, self.record, self.folder = system, record, folder
        self.processes = system.run("cluster", "status", "--wait")["processes"]
        self.count = 0

    def measure(self, options: argparse.Namespace) -> dict[str, Load]:
        queries = night_folder.read(self.record.folder / "queries")
        for _ in range(options.warm_up):
            self._run(queries)
        whole = Load(*(figure / len(queries) for figure in self._run(queries)))
        print(f"{self.folder.name}, {WHOLE_NIGHT}: {whole}")
        alone = {str(name): self._run({name: sql}) for name, sql in queries.items() if options.only in str(name)}
        return alone | {EMPTY_NIGHT: self._run({Path("empty", "one"): "SELECT 1 AS one"}), WHOLE_NIGHT: whole}

    def _run(self, queries: dict[Path, str]) -> Load:
        self.count += 1
        texts, out = self.folder / f"queries-{self.count}", self.folder / f"night-{self.count}"
        for name, sql in queries.items():
            (texts / name).parent.mkdir(parents=True, exist_ok=True)
            (texts / f"{name}.sql").write_text(sql)
            self.record.expect(out / name, sql)
        before = self._segments()
        night = self.system.run("night", texts, "--out", out)
        after = self._segments()
        if len(queries) == 1 and night["layout_rows"]:
            print(f"  {next(iter(queries))} was charged for a layout of {night['layout_rows']:,} rows.")
        messages = sum(count - before.get(connection, 0) for connection, count in after.items())
        return Load(night["spark_tasks"], night["gateway_cpu_seconds"], messages)

    def _segments(self) -> dict[tuple[str, str], int]:
        gateways, executors = (
            {process["pid"] for process in self.processes if process["role"] == role}
            for role in ("gateway", "executor")
        )
        return segments_between(gateways, executors)


def segments_between(ours: set[int], theirs: set[int]) -> dict[tuple[str, str], int]:
    """For each open connection between the two sets of processes, the segments with data so far, in both directions."""
    listing = subprocess.run(["ss", "-tinpOH", "dst", "127.0.0.0/8"], capture_output=True, text=True, check=True).stdout
    owners, segments = {}, {}
    for line in listing.replace("[::ffff:", "").replace("]:", ":").splitlines():
        if owner := re.search(r"\bpid=(\d+)", line):
            local, peer = line.split()[3:5]
            owners[local, peer] = int(owner[1])
            segments[local, peer] = sum(map(int, re.findall(r"\bdata_segs_(?:in|out):(\d+)", line)))
    return {
        (local, peer): count
        for (local, peer), count in segments.items()
        if owners[local, peer] in ours and owners.get((peer, local)) in theirs
    }
