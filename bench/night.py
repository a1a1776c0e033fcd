"""A night's batch, timed from the command's start to its end, against DuckDB and --pairwise, and under faults.

With --kill, a machine dies when half of the results are out. That night is also held against one on a cluster that
lacked a machine from the start. With --crawl, one more night has a worker's executor paused 90% of the time instead.
"""

import collections
import itertools
import json
import statistics
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import cpu_each
import engine
import machine
import night_folder
import tables
import yardstick
from workloads import WORKLOADS


def add_options(parser):
    yardstick.add_options(parser)
    parser.add_argument("--warm-up", type=int, default=10, metavar="N", help="untimed queries first, on a cluster")
    parser.add_argument("--day-load", action="store_true", help="append the newest day first, and count its time")
    parser.add_argument("--loads-beside", action="store_true", help="keep loading transfers while the night runs")
    parser.add_argument("--query-beside", metavar="PREFIX", help="keep asking this reference query, such as 11")
    parser.add_argument("--kill", nargs="+", choices=machine.VICTIMS, default=[], help="whose machine dies halfway")
    parser.add_argument("--crawl", action="store_true", help="with --kill worker, also slow that worker down instead")
    parser.add_argument("--no-calm", action="store_true", help="with --kill, leave out the nights without a kill")
    parser.add_argument("--unshared", action="store_true", help="also time the night with --no-share")
    parser.add_argument("--cpu-each", action="store_true", help="also hold each query's CPU time against DuckDB's")
    parser.add_argument("--no-pairwise", action="store_true", help="leave Spark's own joins out")
    parser.add_argument("--pairwise-runs", type=int, help="if fewer than --runs")
    parser.add_argument("--pairwise-sample", type=int, metavar="N", help="time --pairwise on the first N queries only")
    parser.add_argument("--pairwise-set", action="append", default=[], metavar="KEY=VALUE", help="to tune Spark")
    parser.add_argument("--parallel", type=int, help="passed to `night`")
    machine.add_options(parser)


Timing = collections.namedtuple("Timing", "seconds rows")


def measure(options, record):
    if options.cpu_each and (options.machines or options.connect or options.home or options.no_check):
        sys.exit("--cpu-each needs DuckDB, and an embedded store of its own.")
    if not WORKLOADS[options.workload].newest_day:
        sys.exit(f"The {options.workload} night has no newest_day in workloads.py. Add one, or use `bench/run race`.")
    if options.crawl and "worker" not in options.kill:
        sys.exit("--crawl is held against a dead worker, so it needs --kill worker.")
    with engine.opened(options) as system:
        nights = Nights(system, options, record)
        ours = alternate(nights, options) if options.kill else {"night": nights.time("night")}
        if "smaller" in ours:
            for victim in options.kill:
                label = f"time, {victim}'s machine killed / one smaller"
                record.ratio(label, ours[victim].seconds, ours["smaller"].seconds)
        if options.crawl:
            record.ratio("time, worker crawling / killed", ours["crawl"].seconds, ours["worker"].seconds)

        victim = options.kill[0] if options.kill else None
        main = ours[victim or "night"]
        record.figure(f"{options.workload} night of {options.queries} queries: {statistics.median(main.seconds):.1f} s")
        if options.query_beside:
            compare_waits(nights, record)
        if options.unshared:
            record.ratio("time / unshared", main.seconds, nights.time("unshared", "--no-share", victim=victim).seconds)
        if not options.no_pairwise:
            compare_with_pairwise(nights, main, victim, options, record)
        if options.cpu_each:
            texts = night_folder.read(record.folder / f"batch-{options.queries}")
            profiles = cpu_each.measure(system, texts, record.folder / "one-at-a-time", record)
    if not options.no_check:  # Only now, when the engine has left the cores and the memory to DuckDB.
        queries, seconds = yardstick.time_duckdb(record.answers, options)
        record.figure(f"DuckDB on {engine.cores()} cores, {queries} queries: {seconds:.1f} s")
        record.ratio(f"time of {options.queries} queries / DuckDB's of {queries}", main.seconds, [seconds])
    if options.cpu_each:
        record.figure("one query at a time, warm:")
        cpu_each.compare(profiles, texts, record)


def alternate(nights, options):
    """Takes the kinds of night in turn, after a whole one that is not timed: JVMs gain speed for minutes."""
    runs = collections.defaultdict(list)
    if not options.no_calm:
        nights.warm_up(options.queries)
    for number in range(options.runs):
        if not options.no_calm:
            runs["night"].append(nights.time_once(f"night-{number}"))
            absent = machine.choose(nights.system, options, "worker")
            absent.strike("kill")
            runs["smaller"].append(nights.time_once(f"smaller-{number}"))
            absent.revive()
        for victim in options.kill:
            runs[victim].append(nights.time_once(f"kill-{victim}-{number}", victim=victim))
        if options.crawl:
            runs["crawl"].append(nights.time_once(f"crawl-{number}", victim="worker", fault="crawl"))
    return {kind: Timing(*zip(*timings)) for kind, timings in runs.items()}


def compare_waits(nights, record):
    beside = nights.waits
    alone = [nights.ask() for _ in range(5)]
    record.figure(f"a query beside it: {statistics.median(beside):.1f} s, at worst {max(beside):.1f} s of {len(beside)}")
    record.ratio("that / the query alone", beside, alone)


def compare_with_pairwise(nights, ours, victim, options, record):
    sample = options.pairwise_sample or options.queries
    tuning = [word for setting in options.pairwise_set for word in ("--set", setting)]
    theirs = nights.time("pairwise", "--pairwise", *tuning, victim=victim, queries=sample, runs=options.pairwise_runs)
    label = "--pairwise"
    if sample != options.queries:
        label += f" (the first {sample} queries on both sides)"
        ours = nights.time("sample", victim=victim, queries=sample)
    record.ratio(f"rows moved / {label}", ours.rows, [max(rows, 1) for rows in theirs.rows])
    record.ratio(f"speed-up over {label}", theirs.seconds, ours.seconds)


class Nights:
    """Runs nights, each over a load version of its own, so that none finds what another has left in memory."""

    def __init__(self, system, options, record):
        self.system, self.options, self.record = system, options, record
        source = tables.of(options)
        data, (payments, today) = source.place_for(system), WORKLOADS[options.workload].newest_day
        self.first_version = system.load(source)
        self.waits, self.asked = [], itertools.count()
        self.renewal = [f"{payments}={data}/{payments}"]
        if options.day_load or options.loads_beside:
            newest = system.make_once(f"{data}-today", "query", f"SELECT * FROM {payments} WHERE {today}")
            self.day_load = ["--append", f"{payments}={newest}"]
        else:
            nothing = system.make_once(f"{data}-none", "query", f"SELECT * FROM {payments} LIMIT 0")
            self.renewal = ["--append", f"{payments}={nothing}"]
        if options.day_load:
            earlier = system.make_once(f"{data}-earlier", "query", f"SELECT * FROM {payments} WHERE NOT {today}")
            self.renewal = [f"{payments}={earlier}"]

    def time(self, name, *words, runs=None, **how):
        numbers = range(runs or self.options.runs)
        return Timing(*zip(*(self.time_once(f"{name}-{number}", *words, **how) for number in numbers)))

    def time_once(self, name, *words, victim=None, fault="kill", queries=None):
        folder = self.record.folder / f"batch-{queries or self.options.queries}"
        self._write(folder, queries or self.options.queries)
        if self.options.parallel:
            words += ("--parallel", self.options.parallel)
        self.warm_up(self.options.warm_up, *words)
        version = self.system.run("load", *self.renewal)["version"]
        doomed = victim and machine.choose(self.system, self.options, victim)
        out = self.record.folder / name
        start = time.monotonic()
        if self.options.day_load:
            version = self.system.run("load", *self.day_load)["version"]
        load_seconds = time.monotonic() - start

        process = self.system.start("night", folder, "--out", out, "--version", version, *words)
        loads, ended = [], threading.Event()
        with ThreadPoolExecutor() as beside:
            chores = [beside.submit(self._keep_loading, loads, ended)] if self.options.loads_beside else []
            chores += [beside.submit(self._keep_asking, ended)] if self.options.query_beside else []
            chores += [beside.submit(strike_halfway, doomed, fault, out, ended)] if doomed else []
            try:
                night = self.system.finish(process)
                seconds = time.monotonic() - start
            finally:
                ended.set()
        for chore in chores:
            chore.result()
        if doomed:
            doomed.revive()

        for result, sql in yardstick.sample(folder, self.options.seed):
            self.record.expect(out / result, sql)
        rows = night["shuffled_rows"] + night["other_rows"]
        physical = night["physical_rows"] + night["other_rows"]
        reruns = sum(query["attempts"] - 1 for query in night["queries"])
        overrun = max(run["shuffled_rows"] / max(run["estimated_rows"], 1) for run in runs_of(night))
        print(
            f"{name:16} {seconds:7.1f} s (load {load_seconds:.1f}, night.json {night['seconds']:.1f},",
            f"median {night['completion_seconds_median']:.1f}, p95 {night['completion_seconds_p95']:.1f});",
            f"{rows / 1e6:,.1f} M rows charged, {physical / 1e6:,.1f} M moved, at most {overrun:.2f} x an estimate;",
            f"{reruns} reruns; {len(loads)} loads beside",
        )
        return seconds, rows

    def warm_up(self, queries, *words):
        """A cluster's first night, or its first after a fault, would otherwise pay alone for cold JVMs."""
        options = self.options
        if queries and (options.machines or options.home or options.connect):
            with tempfile.TemporaryDirectory() as folder:
                self._write(Path(folder, "batch"), queries)
                self.system.run("night", Path(folder, "batch"), "--out", Path(folder, "out"), *words)

    def ask(self):
        """The seconds that the analyst of --query-beside waits for one answer."""
        file = next(engine.QUERIES.glob(f"{self.options.query_beside}*.sql"))
        out = self.record.folder / f"asked-{next(self.asked)}"
        report = self.system.run("query", file, "--version", self.first_version, "--out", out)
        self.record.expect(out, file.read_text())
        return report["seconds"][0]

    def _write(self, folder, queries):
        yardstick.write(self.options, folder, queries)

    def _keep_asking(self, ended):
        while not ended.is_set():
            self.waits.append(self.ask())

    def _keep_loading(self, loads, ended):
        """Each of these doubles the newest day's transfers, so a query that strayed from its version would be wrong."""
        while not ended.is_set():
            loads.append(self.system.run("load", *self.day_load))


def runs_of(night):
    return [run for query in night["queries"] for run in query["runs"]]


def strike_halfway(doomed, fault, out, ended):
    while not ended.wait(0.2):
        night = json.loads((out / "night.json").read_text()) if (out / "night.json").exists() else None
        if night and 2 * night["complete"] >= len(night["queries"]) > night["complete"]:
            doomed.strike(fault, statistics.mode(run["gateway"] for run in runs_of(night)))
            return
    sys.exit(f"The night in {out} ended before the fault could strike.")
