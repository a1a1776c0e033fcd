"""Races nights against DuckDB, and shows which queries and operators take the CPU time.

Our nights are cold, on the embedded store, and timed from the command's start to its end. DuckDB runs four queries at
a time over native tables. The engines take turns, and a night with a wrong answer or a failed query earns no ratio.
"""

import argparse
import resource
import shutil
import sys
import time
from dataclasses import dataclass, field
from pathlib import Path

import cpu_each
import engine
import night_folder
import tables
import yardstick
from record import Record
from workloads import WORKLOADS

USUAL_NIGHTS = ("varied", "layered", "marketplace")
TRANSFERS_PER_SCALE = 1_000_000


def add_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--nights", nargs="+", choices=WORKLOADS, default=USUAL_NIGHTS, help=f"(default: {' '.join(USUAL_NIGHTS)})")
    add("--scale", type=int, default=6, help="size of the data; the varied night's millions of transfers (default: 6)")
    add("--queries", type=int, default=200, help="in each night (default: 200)")
    add("--seed", type=int, default=1)
    add("--query-seed", type=int, help="other nights over the same data (default: --seed)")
    add("--runs", type=int, default=3, help="timed nights of each engine; 0 for none (default: 3)")
    add("--sample", type=int, default=200, metavar="N", help="DuckDB runs and checks N queries at most (default: 200)")
    add("--profile", type=int, default=50, metavar="N", help="show the CPU time of N queries; 0 for none (default: 50)")
    add("--only", default="", metavar="TEXT", help="profile only queries that have this in their names")
    add("--limit", type=float, metavar="SECONDS", help="give up on a night of ours that takes longer")
    add(
        "--checkouts",
        nargs="+",
        type=Path,
        default=[engine.ROOT],
        metavar="DIR",
        help="time their ./hypercube, in turn",
    )


@dataclass
class Timings:
    """One engine's nights."""

    seconds: list[float] = field(default_factory=list)
    cpu_seconds: list[float] = field(default_factory=list)
    first_result_seconds: list[float] = field(default_factory=list)

    def __str__(self) -> str:
        kinds = {"": self.seconds, "CPU ": self.cpu_seconds, "first result ": self.first_result_seconds}
        return "; ".join(kind + ", ".join(f"{run:.1f}" for run in runs) + " s" for kind, runs in kinds.items() if runs)


def run(options: argparse.Namespace) -> None:
    """Races every night, also after one has failed, and prints the ratios of all last."""
    options.checkouts = [checkout.resolve() for checkout in options.checkouts]
    for checkout in options.checkouts:
        if not (checkout / "hypercube").is_file():
            sys.exit(f"{checkout} is not a checkout: it has no ./hypercube.")
    if min(options.scale, options.queries, options.sample) < 1 or min(options.runs, options.profile) < 0:
        sys.exit("--scale, --queries and --sample must be at least 1, and --runs and --profile at least 0.")
    summary, failed = [], False
    for name in options.nights:
        try:
            summary += Race(name, options).run()
        except SystemExit as failure:
            summary.append(f"{name} night FAILED: {failure}")
            print(summary[-1])
            failed = True
    print("", *summary, sep="\n")
    sys.exit(1 if failed else 0)


class Race:
    """One night, run by each checkout and by DuckDB."""

    def __init__(self, name: str, shared: argparse.Namespace) -> None:
        own = {"benchmark": f"race-{name}", "workload": name, "transfers": shared.scale * TRANSFERS_PER_SCALE}
        self.options = options = argparse.Namespace(**vars(shared) | own)
        self.record = Record.new(options)
        self.folder, self.homes = self.record.folder / "queries", self.record.folder / "homes"
        yardstick.write(options, self.folder, options.queries)
        self.queries = night_folder.read(self.folder)
        self.sample = dict(yardstick.sample(self.folder, options.seed, options.sample))
        self.systems = {
            f"{number}-{checkout.name}": engine.Engine(
                ["--home", self.homes / str(number)], options.work, root=checkout
            )
            for number, checkout in enumerate(options.checkouts, 1)
        }

    def run(self) -> list[str]:
        """Prints the profile, and gives the lines of the summary. It exits if an answer is wrong."""
        options = self.options
        title = f"{options.workload} night: {len(self.queries)} queries, scale {options.scale}, {engine.cores()} cores"
        print(f"\n{title}")
        self.record.figure(title)
        try:
            for system in self.systems.values():
                system.load(tables.of(options))
            if options.runs:
                self._race()
            if options.profile:
                self._profile()
        finally:
            self.record.answers.release_memory()
            shutil.rmtree(self.homes, ignore_errors=True)
        self.record.check()
        return list(self.record.facts["ratios"])

    def _race(self) -> None:
        ours, theirs = {label: Timings() for label in self.systems}, Timings()
        for number in range(self.options.runs):
            self._time_duckdb(theirs)
            print(f"  DuckDB: {theirs}")
            for label, system in self.systems.items():
                self._time_ours(system, self.record.folder / label / f"night-{number}", ours[label])
                print(f"  {label}: {ours[label]}")
        scaled = f", scaled from {len(self.sample)} queries" if len(self.sample) < len(self.queries) else ""
        self.record.figure(f"  DuckDB{scaled}: {theirs}")
        for label, timings in ours.items():
            self.record.figure(f"  {label}: {timings}")
            self.record.ratio("    time / DuckDB's", timings.seconds, theirs.seconds)
            self.record.ratio("    CPU time / DuckDB's", timings.cpu_seconds, theirs.cpu_seconds)

    def _time_duckdb(self, timings: Timings) -> None:
        import duckdb_night  # Needs DuckDB, which is installed only after the options have been read.

        cost = duckdb_night.time_night(self.record.answers, list(self.sample.values()))
        factor = len(self.queries) / len(self.sample)
        timings.seconds.append(factor * cost.seconds)
        timings.cpu_seconds.append(factor * cost.cpu_seconds)

    def _time_ours(self, system: engine.Engine, out: Path, timings: Timings) -> None:
        start, epoch_start, cpu_start = time.monotonic(), time.time(), cpu_seconds_of_children()
        with system.limited_to(self.options.limit):
            night = system.run("night", self.folder, "--out", out)
        timings.seconds.append(time.monotonic() - start)
        timings.cpu_seconds.append(cpu_seconds_of_children() - cpu_start)
        first_result = min(query["completion_seconds"] for query in night["queries"])
        timings.first_result_seconds.append(night["started_epoch_millis"] / 1000 - epoch_start + first_result)
        for name, sql in self.sample.items():
            self.record.expect(out / name, sql)

    def _profile(self) -> None:
        """Prefers queries of the sample, since DuckDB has run those already."""
        options = self.options
        names = [name for name in self.queries if options.only in str(name)] if options.only else list(self.sample)
        chosen = {name: self.queries[name] for name in yardstick.some_of(names, options.seed, options.profile)}
        if not chosen:
            self.record.figure(f"  No query has '{options.only}' in its name.")
            return
        for label, system in self.systems.items():
            profiles = cpu_each.measure(system, chosen, self.record.folder / label / "profile", self.record)
            self.record.figure(f"  {label}, {len(chosen)} queries one at a time, warm:")
            cpu_each.compare(profiles, chosen, self.record)
            self.record.answers.release_memory()


def cpu_seconds_of_children() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime
