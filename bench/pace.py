"""How busy a night keeps many executors, while a changing few of them are slow.

Each executor has a CPU of its own, and plans are as at full size. An untimed night on even machines builds the layout
and warms the JVMs. The timed night has other queries of the same analysts. Its pace is the CPU time of the executors,
without their JIT compilers, over their cores times its seconds.
"""

import argparse
import collections
import contextlib
import math
import os
import shutil
import signal
import statistics
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import cold_night
import engine
import machine
import night_folder
import race
import tables
import uneven
import varied
import yardstick
from cold_night import WALL, Figures
from cpu_timeline import COMPILER, ProcessMeter
from gateway_load import FULL_SCALE
from night import runs_of, strike_halfway
from record import Record

READING_SECONDS = 0.5
LEAST_OTHER_CPUS = 2
SHARDS_EACH = 16  # As at full size. The small heaps here would be given more.
PACE = "pace"


def add_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--machines", type=int, default=10, help="each has one executor (default: 10)")
    add("--cores", type=int, default=1, help="CPUs of each executor (default: 1)")
    add("--memory", default="1500m", help="of each executor (default: 1500m)")
    add("--scale", type=int, default=48, help="millions of transfers (default: 48)")
    add("--queries", type=int, default=200, help="in the timed night (default: 200)")
    add("--warm-up", type=int, default=50, metavar="N", help="queries in the untimed night (default: 50)")
    add("--rest", type=float, default=10, metavar="SECONDS", help="between the two nights (default: 10)")
    add("--spell", type=float, default=25, metavar="SECONDS", help="mean length of a slow spell (default: 25)")
    add("--even", action="store_true", help="slow no machine")
    add("--kill", action="store_true", help="kill a worker's machine when half of the results are out")
    add("--parallel", type=int, help="passed to the timed `night`")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="a session setting")
    add("--seed", type=int, default=1, help="of the data and the queries (default: 1)")
    add("--speed-seed", type=int, default=1, help="of the first run's speeds; each run takes the next (default: 1)")
    add("--runs", type=int, default=1, help="of each checkout; 0 only prepares data and answers (default: 1)")
    add("--sample", type=int, default=20, metavar="N", help="answers that are checked in each run (default: 20)")
    add("--limit", type=float, metavar="SECONDS", help="give up on a timed night that takes longer")
    race.add_checkouts_option(parser)


def run(shared: argparse.Namespace) -> None:
    settle(shared)
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the cluster is stopped too.
    options = race.for_night("varied", "pace", shared)
    record = Record.new(options)
    write_nights(record.folder, options)
    sample = dict(yardstick.sample(record.folder / "queries", options.seed, options.sample))
    for sql in sample.values():
        record.answers.keep(sql)
    record.answers.release_memory()
    if not options.runs:
        return
    full_size = {"magnify": f"{FULL_SCALE / options.scale:g}", "shards": SHARDS_EACH * options.machines}
    settings = [f"spark.hypercube.{name}={value}" for name, value in full_size.items()] + options.set
    systems = race.systems_of(options, record.folder / "homes", settings)
    shape = cold_night.Shape(options.machines, str(options.cores), options.memory)
    runs: dict[str, list[Figures]] = collections.defaultdict(list)
    try:
        for system in systems.values():
            system.load(tables.of(options))
        for number in range(options.runs):
            for build, loaded in systems.items():
                folder = record.folder / build / f"run-{number}"
                with cold_night.fresh_copy(loaded, shape) as system:
                    warm_up(system, record.folder / "warm-up", folder / "warm-up", options.rest)
                    runs[build].append(time_night(system, record.folder / "queries", folder / "night", number, options))
                print(f"  {build}: {describe(runs[build][-1:])}")
                for name, sql in sample.items():
                    record.expect(folder / "night" / name, sql)
    finally:
        shutil.rmtree(record.folder / "homes", ignore_errors=True)
    summarise(runs, record)
    record.finish()


def settle(options: argparse.Namespace) -> None:
    """Exits if an option is wrong."""
    race.settle_checkouts(options)
    if min(options.cores, options.scale, options.queries, options.warm_up, options.sample, options.spell) < 1:
        sys.exit("--cores, --scale, --queries, --warm-up, --sample and --spell must be at least 1.")
    if options.machines < 4 or min(options.runs, options.rest) < 0:
        sys.exit("--machines must be at least 4, and --runs and --rest at least 0.")
    needed = options.machines * options.cores + LEAST_OTHER_CPUS
    if options.runs and needed > engine.cores():
        sys.exit(f"The executors and daemons need {needed} CPUs, and there are {engine.cores()}. Lower --machines.")


def write_nights(folder: Path, options: argparse.Namespace) -> None:
    """Without the unfiltered reference queries, whose grids are no passes and would take most of a small night."""
    hunts = [
        (name, sql)
        for name, sql, hunt in varied.draw_with_hunts(2 * (options.queries + options.warm_up), options.seed)
        if hunt
    ]
    night_folder.write(folder / "queries", hunts[: options.queries])
    night_folder.write(folder / "warm-up", hunts[options.queries :][: options.warm_up])


def warm_up(system: engine.Engine, queries: Path, out: Path, rest_seconds: float) -> None:
    """The rest is for what the cluster does in the background once it has a layout."""
    night = system.run("night", queries, "--out", out)
    print(f"  The untimed night took {night['seconds']:.0f} s, and its layout {night['layout_seconds']:.0f} s.")
    time.sleep(rest_seconds)


def time_night(system: engine.Engine, queries: Path, out: Path, number: int, options: argparse.Namespace) -> Figures:
    doomed = machine.LocalMachine(system, "worker")
    processes = doomed.processes
    pids = collections.defaultdict(list)
    for process in processes:
        pids[process["role"]].append(process["pid"])
    executors = pids.pop("executor")
    speeds = None if options.even else uneven.Speeds(len(executors), options.speed_seed + number, options.spell)
    words = ("--parallel", options.parallel) if options.parallel else ()
    work, gateways, ended = CpuReadings(executors), CpuReadings(pids["gateway"]), threading.Event()
    with (
        uneven.pinned(executors, [pid for own in pids.values() for pid in own], options.cores),
        uneven.slowed(executors, speeds) as throttles,
        ThreadPoolExecutor() as beside,
        system.limited_to(options.limit),
    ):
        cpus = {cpu for pid in executors for cpu in os.sched_getaffinity(pid)}
        start, busy_before = time.time(), uneven.busy_seconds(cpus)
        chores = [beside.submit(readings.take_until, ended) for readings in (work, gateways)]
        chores += [beside.submit(strike_halfway, doomed, "kill", out, ended)] if options.kill else []
        try:
            night = system.run("night", queries, "--out", out, *words)
        finally:
            ended.set()
        busy = uneven.busy_seconds(cpus) - busy_before
    for chore in chores:
        chore.result()
    died = [process for process in processes if process["pid"] in work.dead | gateways.dead]
    if unplanned := [f"the {one['role']} of {one['machine']}" for one in died if one["machine"] != doomed.name]:
        sys.exit(f"During the night, {' and '.join(unplanned)} died.")
    if night["layout_seconds"] > 0.1 * night["seconds"]:
        print(f"  The night waited {night['layout_seconds']:.0f} s for a layout. A longer --warm-up may build it.")
    return figures_of(night, work, gateways, len(cpus)) | {
        "other programs' CPU": max(0, busy - work.between(start, time.time())[0]),
        "mean speed": statistics.mean(throttle.speed_so_far() for throttle in throttles),
    }


class CpuReadings:
    """The CPU time that some JVMs have used together, moment by moment. One that dies keeps its last reading."""

    def __init__(self, pids: list[int]) -> None:
        self.dead: set[int] = set()
        self._meters = {pid: ProcessMeter(pid) for pid in pids}
        self._latest: dict[int, dict[str, float]] = {}
        self._readings: list[tuple[float, float, float]] = []
        self._take()  # A meter knows a thread's kind only from its second reading.
        self._readings.clear()
        self._take()

    def take_until(self, ended: threading.Event) -> None:
        while not ended.wait(READING_SECONDS):
            self._take()
        self._take()

    def between(self, start: float, end: float) -> tuple[float, float]:
        """All CPU seconds and the JIT compilers' part, between the readings nearest to two times since the epoch."""
        first, last = self._nearest(start), self._nearest(end)
        return last[1] - first[1], last[2] - first[2]

    def _nearest(self, moment: float) -> tuple[float, float, float]:
        return min(self._readings, key=lambda reading: abs(reading[0] - moment))

    def _take(self) -> None:
        for pid in self._meters.keys() - self.dead:
            self.dead.add(pid)
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                self._latest[pid] = self._meters[pid].read()
                self.dead.remove(pid)
        used = self._latest.values()
        self._readings.append((time.time(), sum(sum(u.values()) for u in used), sum(u[COMPILER] for u in used)))


def figures_of(night: dict[str, Any], executors: CpuReadings, gateways: CpuReadings, cores: int) -> Figures:
    """The clock starts with the first query, since the executors idle while the gateway checks the night."""
    submitted = night["started_epoch_millis"] / 1000
    start = min(run["started_epoch_millis"] for run in runs_of(night)) / 1000
    ends = sorted(submitted + query["completion_seconds"] for query in night["queries"])
    figures: Figures = {}
    for suffix, end in {"": ends[-1], " to 90%": ends[math.ceil(0.9 * len(ends)) - 1]}.items():
        used, compiling = executors.between(start, end)
        figures |= {
            WALL + suffix: end - start,
            "executors' CPU" + suffix: used - compiling,
            PACE + suffix: (used - compiling) / (cores * (end - start)),
        }
    return figures | {
        "before the first query": start - submitted,
        "executors' JIT": executors.between(start, ends[-1])[1],
        "gateway's CPU": gateways.between(start, ends[-1])[0],
    }


def describe(runs: list[Figures]) -> str:
    def values(name: str) -> str:
        is_fraction = name.startswith((PACE, "mean speed"))
        return ", ".join(f"{run[name]:.{3 if is_fraction else 1}f}" for run in runs) + ("" if is_fraction else " s")

    return "; ".join(f"{name} {values(name)}" for name in runs[0])


def summarise(runs: dict[str, list[Figures]], record: Record) -> None:
    options = record.options
    speeds = "even machines" if options.even else f"spells of {options.spell:g} s"
    title = f"{options.queries} queries, scale {options.scale}, {options.machines} executors, {speeds}"
    record.figure(title + (", one killed halfway" if options.kill else ""))
    for build, own in runs.items():
        record.figure(f"  {build}: {describe(own)}")
    (first, theirs), *later = runs.items()
    for build, own in later:
        for name in (WALL, PACE):
            record.ratio(f"  {name}, {build} / {first}", [run[name] for run in own], [run[name] for run in theirs])
    last = list(runs.values())[-1]
    for name in (PACE, WALL):
        record.figure(f"median {name}: {statistics.median(run[name] for run in last):.3f}")
