"""Shows how many cores each kind of thread kept busy in each second of a cold embedded night. No answer is checked."""

import argparse
import collections
import contextlib
import shutil
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import engine
import race
import tables
from cpu_timeline import cpu_seconds
from workloads import WORKLOADS

READING_SECONDS = 0.2
THREADS = {
    "plan": ("java", "background", "ForkJoinPool"),
    "shard": ("hypercube-layou", "hypercube-peer"),
    "task": ("Executor task", "hypercube-join"),
    "C1": ("C1 Compiler",),
    "C2": ("C2 Compiler",),
    "GC": ("GC Thread", "G1 "),
}


def add_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--nights", nargs="+", choices=WORKLOADS, default=("varied", "layered", "marketplace"))
    add("--scale", type=int, default=6, help="millions of rows in the main table (default: 6)")
    add("--queries", type=int, default=150, help="in each night; 0 only loads the tables (default: 150)")
    add("--seed", type=int, default=1)


def run(options: argparse.Namespace) -> None:
    """The loaded stores stay under --work for the next time."""
    for name in options.nights:
        data = tables.of(race.for_night(name, "cold", options))
        home, folder = options.work / f"home-{data.label}", options.work / f"cold-{name}"
        system = engine.Engine(["--home", home], options.work)
        if not home.exists():
            system.load(data)
        if options.queries:
            shutil.rmtree(folder, ignore_errors=True)
            WORKLOADS[name].write(folder / "queries", options.queries, options.seed)
            print(name, *timeline(system, folder), sep="\n")


def timeline(system: engine.Engine, folder: Path) -> list[str]:
    start = time.time()
    process = system.start("night", folder / "queries", "--out", folder / "out")
    meter = ThreadMeter(process.pid)
    with ThreadPoolExecutor() as beside:
        answer = beside.submit(lambda: (system.finish(process), time.time() - start))
        while not answer.done():
            second = int(time.time() - start)
            time.sleep(READING_SECONDS - (time.time() - start) % READING_SECONDS)
            meter.charge_to(second)
    night, seconds = answer.result()
    begun = night["started_epoch_millis"] / 1000 - start
    runs = [query["runs"][0]["started_epoch_millis"] / 1000 - start for query in night["queries"]]
    results = [begun + query["completion_seconds"] for query in night["queries"]]
    marks = {"begun": begun, "checked": min(runs), "first": min(results), "half": statistics.median(results)}
    marks |= {"last": max(results), "exit": seconds, "CPU": sum(meter.busy["all"].values())}
    return [", ".join(f"{name} {value:.1f}" for name, value in marks.items()), *meter.rows(int(seconds) + 1)]


class ThreadMeter:
    """A process's CPU time by kind of thread and by second. A thread's last moments count only under `all`."""

    def __init__(self, pid: int) -> None:
        self.folder = Path(f"/proc/{pid}")
        self.used: dict[Path, float] = collections.defaultdict(float)
        self.busy: dict[str, dict[int, float]] = {kind: collections.defaultdict(float) for kind in ("all", *THREADS)}

    def charge_to(self, second: int) -> None:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            self._charge(self.folder, ["all"], second)
            for thread in (self.folder / "task").iterdir():
                with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                    name = (thread / "comm").read_text()
                    self._charge(thread, [kind for kind, names in THREADS.items() if name.startswith(names)], second)

    def rows(self, seconds: int) -> list[str]:
        return [
            f"{kind:5}{sum(busy.values()):4.0f} |" + "".join(f"{busy[second]:3.0f}" for second in range(seconds))
            for kind, busy in self.busy.items()
        ]

    def _charge(self, folder: Path, kinds: list[str], second: int) -> None:
        before, self.used[folder] = self.used[folder], cpu_seconds(folder)
        for kind in kinds:
            self.busy[kind][second] += self.used[folder] - before
