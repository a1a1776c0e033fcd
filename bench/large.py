"""One cold night on a running cluster, in steps that separate commands may take.

All days but the last are loaded, unless the cluster has them. The clock then covers the last day's append, the layout
and the night. On a cluster that has that day too, it covers an append of no rows, which still makes a new version.

It starts and stops nothing on other machines, and needs no DuckDB. Every step has a time limit, and the record in
WORK/NAME is saved as it grows. `await` waits for the night's halfway point, and `conclude` checks the answers.
"""

import argparse
import contextlib
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TextIO

import cluster_files
import engine
import sample
import whole_answers
from analyst import Analyst, ask
from large_cluster import LargeCluster
from large_data import LargeData
from large_record import LargeRecord
from large_tables import LARGE_WORKLOADS
from workloads import WORKLOADS

# In the order of a cold run, which waits for the cluster again once its nodes have been restarted.
SCHEDULE = (
    ("wait", 60),
    ("generate", 210),
    ("load", 150),
    ("wait", 60),
    ("night", 600),
    ("census", 20),
    ("sample", 90),
    ("last", 130),
)
LAST_STEPS = ("triangle", "recheck")
LIMIT_SECONDS = dict(SCHEDULE[:-1]) | dict.fromkeys(LAST_STEPS, SCHEDULE[-1][1])
LOADING_STEPS = ("generate", "load")
COMMON_STEPS = (*LOADING_STEPS, "night", "census", "sample")
STEPS = (*COMMON_STEPS, *LAST_STEPS)
SECONDS_BETWEEN_COPIES = 30
SECONDS_TO_FETCH = 20
SECONDS_FOR_LAST_WORKERS = 20
TRIANGLE_FIELDS = ("rows", "seconds", "cells", "estimated_rows", "shuffled_rows", "worker_rows_max", "worker_rows_mean")


def add_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    limits = ", ".join(f"{step}={seconds}" for step, seconds in LIMIT_SECONDS.items())
    add("name", help="of the run, its folder and its record")
    add("--config", type=Path, required=True, metavar="FILE", help="the cluster's file")
    add("--least-workers", type=int, metavar="N", help="do without the others if they are late")
    add("--cold", action="store_true", help="first wait until every node has been restarted since the load")
    add("--steps", nargs="+", choices=STEPS, help="(default: all that this run has not done)")
    add("--load-only", dest="steps", action="store_const", const=LOADING_STEPS, help="stop before the night")
    add("--workload", choices=LARGE_WORKLOADS, help="(default: varied)")
    add("--whole", type=int, default=60, metavar="N", help="results to copy whole, and to recheck (default: 60)")
    add("--copy-tables", action="store_true", help="while loading, copy the generated files to WORK for DuckDB")
    add("--next-day", action="store_true", help="after another run's night: also delete a day and replace a table")
    add("--queries", type=int, help="(default: 2000)")
    add("--query-seed", type=int, help="another night over the same data (default: --seed)")
    add("--watchlist", action="store_true", help="time an analyst's queries beside the night")
    add("--limit", action="append", type=step_limit, default=[], metavar="STEP=SECONDS", help=f"defaults: {limits}")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="a session setting")
    add("--night-option", action="append", default=[], metavar="OPTION", help="passed to `night`")
    add("--commit", help="that the cluster was built from (default: this checkout's)")
    add("--note", help="for the record, such as the kind of machine")
    parser.set_defaults(transfers=None, seed=None)


def step_limit(text: str) -> tuple[str, float]:
    step, _, seconds = text.partition("=")
    if step not in LIMIT_SECONDS or not float(seconds) > 0:
        raise argparse.ArgumentTypeError(f"'{text}' must give positive seconds to one of {', '.join(LIMIT_SECONDS)}")
    return step, float(seconds)


def usual_limit(step: str, next_step: str, spent_seconds: float) -> float:
    """A step's own seconds, and as many as the run is ahead of its schedule. `wait` is as far ahead as `next_step`."""
    steps = [name for name, _ in SCHEDULE]
    place = {name: steps.index("last" if name in LAST_STEPS else name) for name in LIMIT_SECONDS}
    due = sum(seconds for _, seconds in SCHEDULE[: place[next_step] if step == "wait" else place[step] + 1])
    return max(LIMIT_SECONDS[step], due - spent_seconds)


def run(options: argparse.Namespace) -> None:
    """Exits with 1 if a step fails. Even a night that failed has its complete results sampled."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    large = LargeRun(options)
    facts, failed = large.record.facts, []
    usual_steps = (*COMMON_STEPS, LARGE_WORKLOADS[facts["workload"]].last_step)
    undone = [step for step in usual_steps if step not in facts["step_seconds"] or step in facts["failures"]]
    steps = options.steps or [step for step in undone if step != "night" or "out" not in facts]
    if not steps:
        print(f"The run in {large.record.folder} has taken all its steps.")
        return
    if "night" in steps and "out" in facts:
        sys.exit(f"The run in {large.record.folder} has had its night. Choose another name.")
    large.record.reopen(["wait", *steps])
    try:
        for step in ("wait", *steps):
            limit = dict(options.limit).get(step) or usual_limit(step, steps[0], facts["spent_seconds"])
            if not large.take(step, limit):
                failed.append(step)
                if step in ("wait", *LOADING_STEPS):
                    break
    except KeyboardInterrupt:
        sys.exit(f"Stopped. The record so far is in {large.record.folder}.")
    if failed:
        sys.exit(f"These steps failed: {', '.join(failed)}. See {large.record.folder}.")
    print(f"{time.strftime('%H:%M:%S')} Done. The record is in {large.record.folder}.")


class LargeRun:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.cluster = LargeCluster(options.config, options.work / options.name, options.set)
        self.record = LargeRecord.open(options)
        if options.watchlist and self.record.facts["workload"] != "varied":
            sys.exit("The watchlist's query reads the tables of the varied night.")
        self.system, self.facts = self.cluster.system, self.record.facts
        self.data = LargeData(self.cluster, self.record)
        if options.note:
            self.record.add(note=options.note)

    def take(self, step: str, limit_seconds: float) -> bool:
        """Tells whether the step succeeded."""
        work = {
            "wait": self.await_cluster,
            "generate": self.data.generate,
            "load": lambda: self.data.load(self.options.copy_tables),
            "night": self.run_night,
            "census": self.count_killed,
            "sample": self.draw_sample,
            "triangle": self.run_triangle,
            "recheck": lambda: self.recheck(limit_seconds),
        }[step]
        with self.cluster.limited_to(limit_seconds):
            succeeded = self.record.step(step, work)
        self.record.add(spent_seconds=round(self.facts["spent_seconds"] + self.facts["step_seconds"][step], 1))
        return succeeded

    def await_cluster(self) -> None:
        loaders = self.record.recall("loading-nodes") if self.options.cold else None
        is_before_night = "out" not in self.facts
        grace_seconds = SECONDS_FOR_LAST_WORKERS if is_before_night else 0
        self.cluster.await_workers(self.options.least_workers, grace_seconds, set(loaders or ()))
        if is_before_night:
            self.record.add(machines=self.cluster.machines, cores=self.cluster.cores, secure=bool(self.cluster.trust))

    def run_night(self) -> None:
        self.data.require_loaded()
        nodes, loaders = self.cluster.nodes, self.record.recall("loading-nodes")
        self.record.keep("night-nodes", sorted(nodes))
        self.record.add(
            cold=loaders and nodes.isdisjoint(loaders), settings=self.options.set + self.options.night_option
        )
        out = f"{cluster_files.ROOT}/bench/night-{time.strftime('%Y%m%d-%H%M%S')}"
        with tempfile.TemporaryDirectory() as queries:
            WORKLOADS[self.facts["workload"]].write(Path(queries), self.facts["queries"], self.facts["query_seed"])
            self.record.add(distinct_queries=len({file.read_text() for file in Path(queries).rglob("*.sql")}))
            self.record.add(started_epoch_seconds=time.time())
            self.record.add(next_day=self.options.next_day)
            version = self.data.turn_the_day() if self.options.next_day else self.data.append_last_day()
            self.record.add(append_seconds=self.clock(), out=out, version=version)
            words = ("--out", out, "--version", version, *self.options.night_option)
            self.await_night(self.system.start("night", queries, *words), version)

    def clock(self) -> float:
        return round(time.time() - float(self.facts["started_epoch_seconds"]), 1)

    def await_night(self, process: Any, version: int) -> None:
        ended, night = threading.Event(), None
        with ThreadPoolExecutor() as beside:
            watchers = [beside.submit(self.follow, ended), beside.submit(self.keep_copying, ended)]
            asking = self.options.watchlist and beside.submit(Analyst(self.system, version).ask_until, ended)
            try:
                night = self.system.finish(process)
            finally:
                ended.set()
                self.record.add(seconds=self.clock())
                for watcher in watchers:
                    watcher.result()
                if night := night or self.read_night():
                    self.record.add_night(night)
                if asking:
                    self.record.add(watchlist_beside=asking.result())

    def follow(self, ended: threading.Event) -> None:
        """Keeps the night's progress, by which `await` knows its halfway point. A shell that ends is begun again."""
        with (self.record.folder / "progress.csv").open("w", buffering=1) as progress:
            print("seconds,complete", file=progress)
            while not ended.wait(1) and not self.system.is_late():
                with self.system.open_shell() as shell:
                    while not ended.wait(1) and (nights := ask(shell, "CALL nights()")) is not None:
                        for night in (night for night in nights if night["out"] == self.facts["out"]):
                            self.note_progress(night["activity"], progress)
                    shell.kill()

    def note_progress(self, activity: str, progress: TextIO) -> None:
        counted = re.match(r"([\d,]+) of [\d,]+ complete", activity)
        complete = int(counted[1].replace(",", "")) if counted else 0
        print(self.clock(), complete, sep=",", file=progress)
        self.record.add(complete=complete)
        if 2 * complete >= self.facts["queries"] and "halfway_seconds" not in self.facts:
            self.record.add(halfway_seconds=self.clock())
            print(f"HALFWAY: {complete} results are out after {self.clock()} s.")

    def keep_copying(self, ended: threading.Event) -> None:
        """Keeps a recent night.json, which is all that is left if the cluster is lost."""
        while not ended.wait(SECONDS_BETWEEN_COPIES):
            if night := self.read_night():
                self.record.add_night(night)

    def read_night(self) -> Any:
        return self.cluster.files.read_json(f"{self.facts['out']}/night.json")

    def count_killed(self) -> None:
        """The machines whose supervisor is not the one that they had before the night."""
        if not (before := self.record.recall("night-nodes")):
            sys.exit("The run has had no night.")
        self.record.add(machines_killed=len(set(before) - self.cluster.nodes_now()))

    def draw_sample(self) -> None:
        if "night" in self.facts["failures"] and "out" in self.facts:
            self.cancel_night()
        queries = (self.record.recall("night") or {}).get("queries", [])
        rows = {query["name"]: query["result_rows"] for query in queries if query["status"] == "complete"}
        if not rows:
            sys.exit("The run has no complete result.")
        out, whole = self.facts["out"], self.record.folder / "whole"
        shutil.rmtree(whole, ignore_errors=True)
        if analysts := whole_answers.choose_analysts(rows, self.options.whole):
            self.cluster.files.fetch([f"{out}/{analyst}" for analyst in analysts], whole / "night")
        self.record.add(results_bytes=self.cluster.files.size_bytes(out))
        if self.facts["workload"] == "varied":
            folder, files = self.record.folder / "sample", self.cluster.files
            digest = sample.draw(self.system, out, rows, folder, fetch=lambda url, to: files.fetch([f"{url}/*"], to))
            self.record.add(results_digest=digest)

    def cancel_night(self) -> None:
        """A night outlives the command that was stopped at its limit, and would take the cores from the sample."""
        with contextlib.suppress(SystemExit):  # It may have ended by itself.
            self.system.run("night", "--out", self.facts["out"], "--cancel")

    def recheck(self, limit_seconds: float) -> None:
        """Runs the queries of the copied results with the extension off, and keeps the answers that end in time."""
        self.data.require_loaded()
        whole, out = self.record.folder / "whole", f"{self.facts['out']}-recheck-{time.time_ns()}"
        if not (names := whole_answers.results_in(whole / "night")):
            sys.exit("The run has copied no result. Take the step sample.")
        texts = whole_answers.texts_of(self.facts)
        with tempfile.TemporaryDirectory() as queries:
            for name in names:
                Path(queries, name.parent).mkdir(exist_ok=True)
                Path(queries, f"{name}.sql").write_text(texts[name])
            only_spark = ("--pairwise", "--set", "spark.hypercube.vector=false")
            night = self.system.start("night", queries, "--out", out, "--version", self.facts["version"], *only_spark)
            try:
                night.communicate(timeout=limit_seconds - SECONDS_TO_FETCH)
            except subprocess.TimeoutExpired:
                self.system.run("night", queries, "--out", out, "--cancel")
            finally:
                night.kill()
        shutil.rmtree(whole / "spark", ignore_errors=True)
        self.cluster.files.fetch([f"{out}/analyst*"], whole / "spark")
        self.record.add(rechecked=len(whole_answers.results_in(whole / "spark")))

    def run_triangle(self) -> None:
        self.data.require_loaded()
        report = self.system.run("query", engine.QUERIES / "01-triangle.sql")
        self.record.keep("triangle", report)
        self.record.add(triangle={field: report[field] for field in TRIANGLE_FIELDS})
