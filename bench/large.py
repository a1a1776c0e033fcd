"""One night on a real cluster, unattended, from generating the data to the record in bench/results/.

The first 89 days are loaded, unless the cluster has them. The clock then covers day 90's append, the layout and the
night. On a cluster that has day 90 too, it covers an append of no rows, whose new version needs a new layout.

When half of the results are out, it prints HALFWAY and makes the file WORK/NAME/halfway. It starts and stops nothing on
other machines: the operator does that. Every step has a time limit, and the record is saved after each.
SIGTERM ends the step in hand as its time limit would.
"""

import signal
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import engine
import night_folder
import sample
import varied
import webhdfs
from analyst import Analyst
from cluster_file import ClusterFile
from large_record import LargeRecord
from tables import Tidemark

LIMIT_SECONDS = {"wait": 300, "generate": 300, "split": 180, "load": 300, "night": 900, "sample": 180}
LIMIT_SECONDS |= {"watchlist": 90, "triangle": 300}
ASKED_ALONE = 20


def add_options(parser):
    limits = ", ".join(f"{step}={seconds}" for step, seconds in LIMIT_SECONDS.items())
    parser.add_argument("name", help="of the run, its folder and its record")
    parser.add_argument("--config", type=Path, required=True, metavar="FILE", help="the cluster's file")
    parser.add_argument("--connect", metavar="URL", help="the gateways to use (default: all, without TLS)")
    parser.add_argument("--least-workers", type=int, metavar="N", help="do not wait for every machine")
    parser.add_argument("--queries", type=int, default=2000)
    parser.add_argument("--query-seed", type=int, help="another night over the same data (default: --seed)")
    parser.add_argument(
        "--load-only", action="store_true", help="stop before the clock, so that nodes can be restarted"
    )
    parser.add_argument("--watchlist", action="store_true", help="time an analyst's query beside the night, and alone")
    parser.add_argument("--triangle", action="store_true", help="afterwards, run the plain triangle alone")
    parser.add_argument("--delete-results", action="store_true", help="once they are sampled, to make room")
    parser.add_argument("--limit", action="append", default=[], metavar="STEP=SECONDS", help=f"defaults: {limits}")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a session setting")
    parser.add_argument("--night-option", action="append", default=[], metavar="OPTION", help="passed to `night`")
    parser.add_argument("--commit", help="that the cluster was built from (default: this checkout's)")
    parser.add_argument("--note", help="for the record, such as whether the JVMs were new")
    parser.add_argument("--no-check", action="store_true", help="do without DuckDB; `conclude` can follow elsewhere")


def run(options):
    """Does all that needs the cluster, and gives the record."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("The benchmark was stopped."))
    large = LargeRun(options)
    if large.prepare() and not options.load_only:
        large.measure()
    return large.record


class LargeRun:
    def __init__(self, options):
        self.options, self.record = options, LargeRecord.new(options)
        self.limits = LIMIT_SECONDS | {step: float(s) for step, s in (limit.split("=") for limit in options.limit)}
        self.tables = Tidemark(options)
        self.data = f"{webhdfs.ROOT}/bench/data-{self.tables.label}"
        self.out = f"{webhdfs.ROOT}/bench/{options.name}-{time.strftime('%Y%m%d-%H%M%S')}"
        self.admin = engine.Engine(["--config", options.config], self.record.folder)
        self.system = self.files = self.analyst = self.version = self.night = None
        self.nodes, self.day_appended = set(), False

    def prepare(self):
        if not self.step("wait", self.await_cluster):
            return False
        steps = {"generate": self.generate, "split": self.split_off_last_day, "load": self.load}
        return self.version is not None or all(self.step(name, work) for name, work in steps.items())

    def measure(self):
        """Even a night that failed has its complete results sampled."""
        self.step("night", self.run_night)
        if self.night and self.night["complete"]:
            self.step("sample", self.draw_sample)
        if self.analyst:
            self.step("watchlist", self.ask_alone)
        if self.options.triangle:
            self.step("triangle", self.run_triangle)

    def step(self, name, work):
        deadline = time.monotonic() + self.limits[name]
        for system in filter(None, (self.admin, self.system)):
            system.deadline = deadline
        return self.record.step(name, work)

    def await_cluster(self):
        while not self.is_ready(status := self.admin.run("cluster", "status")):
            if time.monotonic() + 10 > self.admin.deadline:
                sys.exit(f"The cluster is not whole, or lacks executors: {status['problems'][:10]}")
            time.sleep(1)
        self.nodes = processes(status, "node", "machine", "pid")
        port = ClusterFile(self.options.config).namenode_web_port()
        self.files = webhdfs.WebHdfs(f"{address}:{port}" for (address,) in processes(status, "namenode", "address"))
        url = self.options.connect or "sc://" + ",".join(url.removeprefix("sc://") for url in status["gateways"])
        self.system = engine.Engine(["--connect", url], self.record.folder, self.options.set)
        self.system.deadline = self.admin.deadline
        gateway, *versions = self.system.shell(["CALL gateway()", "CALL versions()"])
        self.record.add(machines=len(processes(status, "executor", "machine")), cores=gateway["cores"])
        latest = max(versions, key=lambda version: version["version"], default={})
        if (latest.get("key") or "").startswith(f"{self.tables.label} "):
            self.version, self.day_appended = latest["version"], latest["key"].endswith("90 days")

    def is_ready(self, status):
        working, least = processes(status, "executor", "machine"), self.options.least_workers
        if least:
            return status["ready"] and len(working) >= least
        return status["whole"] and working == processes(status, "worker", "machine")

    def generate(self):
        """Like the next step, it leaves alone what a run that failed later has made."""
        if not self.files.exists(f"{self.data}/accounts"):
            self.system.run(*self.tables.generate, "--out", self.data)
        self.record.add(generated_bytes=self.files.size_bytes(self.data))

    def split_off_last_day(self):
        """Each step deletes the files that it has read, so that the disks never hold the tables three times."""
        today, generated = self.tables.on_newest_day, f"{self.data}/transfers"
        parts = {f"{self.data}/earlier": f"NOT {today}", f"{self.data}/today": today, f"{self.data}/nothing": "false"}
        queries = [
            self.system.start("query", f"SELECT * FROM parquet.`{generated}` WHERE {rows}", "--out", part)
            for part, rows in parts.items()
            if not self.files.exists(part)
        ]
        for query in queries:
            self.system.finish(query)
        self.files.delete(generated)

    def load(self):
        sources = {"transfers": "earlier", "accounts": "accounts", "devices": "devices"}
        tables = (f"{table}={self.data}/{source}" for table, source in sources.items())
        self.version = self.system.run("load", "--key", self.key("89 days"), *tables)["version"]
        for source in sources.values():
            self.files.delete(f"{self.data}/{source}")
        self.record.add(store_bytes=self.files.size_bytes(f"{webhdfs.ROOT}/hypercube"))

    def key(self, what):
        """A load's key tells a later run what the cluster holds."""
        return f"{self.tables.label} {self.out} {what}"

    def run_night(self):
        with tempfile.TemporaryDirectory() as queries:
            night_folder.write(Path(queries), varied.draw(self.options.queries, self.record.facts["query_seed"]))
            start = time.time()
            self.record.add(started_epoch_seconds=start, day_appended=not self.day_appended, out=self.out)
            day = f"transfers={self.data}/{'nothing' if self.day_appended else 'today'}"
            self.version = self.system.run("load", "--append", "--key", self.key("90 days"), day)["version"]
            self.record.add(append_seconds=round(time.time() - start, 1))
            words = ("--out", self.out, "--version", self.version, *self.options.night_option)
            self.await_night(self.system.start("night", queries, *words), start)

    def await_night(self, process, start):
        ended, final = threading.Event(), None
        self.analyst = Analyst(self.system, self.version) if self.options.watchlist else None
        with ThreadPoolExecutor() as beside:
            following = beside.submit(self.follow, ended, start)
            asking = self.analyst and beside.submit(self.analyst.ask_until, ended)
            try:
                final = self.system.finish(process)
            finally:
                ended.set()
                self.record.add(seconds=round(time.time() - start, 1))
                following.result()
                self.night = final or self.files.read_json(f"{self.out}/night.json") or self.night
                self.record.add_night(self.night)
                self.record.add(machines_killed=self.count_killed())
                if asking:
                    self.record.add(watchlist_beside=asking.result())

    def follow(self, ended, start):
        """Keeps the latest night.json and the night's progress, which are all that is left if the cluster is lost."""
        halfway, progress = self.record.folder / "halfway", self.record.folder / "progress.csv"
        with progress.open("w", buffering=1) as out:
            print("seconds,complete,failed", file=out)
            while not ended.wait(1):
                if night := self.files.read_json(f"{self.out}/night.json"):
                    self.night, seconds = night, round(time.time() - start, 1)
                    print(seconds, night["complete"], night["failed"], sep=",", file=out)
                    if 2 * night["complete"] >= self.options.queries and not halfway.exists():
                        halfway.write_text(f"{seconds}\n")
                        print(f"HALFWAY: {night['complete']} results are out after {seconds} s.")
                        self.record.add(halfway_seconds=seconds)

    def count_killed(self):
        """The machines whose supervisor is not the one that they had before the night."""
        self.admin.deadline = time.monotonic() + 60
        return len(self.nodes - processes(self.admin.run("cluster", "status"), "node", "machine", "pid"))

    def draw_sample(self):
        complete = [query for query in self.night["queries"] if query["status"] == "complete"]
        rows = {query["name"]: query["result_rows"] for query in complete}
        self.record.add(results_digest=sample.draw(self.system, self.out, rows, self.record.folder / "sample"))
        self.record.add(results_bytes=self.files.size_bytes(self.out))
        if self.options.delete_results:
            self.files.delete(self.out)

    def ask_alone(self):
        self.analyst.leave()
        self.record.add(watchlist_alone=self.analyst.ask_until(threading.Event(), most=ASKED_ALONE))
        self.analyst.leave()

    def run_triangle(self):
        report = self.system.run("query", engine.QUERIES / "01-triangle.sql", "--version", self.version)
        fields = ("rows", "seconds", "cells", "estimated_rows", "shuffled_rows", "worker_rows_max", "worker_rows_mean")
        self.record.add(triangle={field: report[field] for field in fields})


def processes(status, role, *fields):
    return {tuple(process[field] for field in fields) for process in status["processes"] if process["role"] == role}
