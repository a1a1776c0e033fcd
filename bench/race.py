"""Races cold nights on a local cluster against DuckDB and ClickHouse.

Our nights are timed from the command's start to its end. The peers run four queries at a time over native tables. The
engines take turns, and a night of ours with a wrong answer or a failed query earns no figure.
"""

import argparse
import collections
import shutil
import signal
import statistics
import sys
from pathlib import Path
from typing import Any, Protocol

import cold_night
import cpu_each
import engine
import night_folder
import tables
import yardstick
from cold_night import CPU, WALL, Figures, Shape
from record import Record
from workloads import WORKLOADS

USUAL_NIGHTS = ("securities", "layered")
PEERS = ("duckdb", "clickhouse")
TRANSFERS_PER_SCALE = 1_000_000
STANDARD = {"scale": 96, "queries": 1000}
SMALL = {"scale": 24, "queries": 400}


def add_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--nights", nargs="+", choices=WORKLOADS, default=USUAL_NIGHTS, help=f"(default: {' '.join(USUAL_NIGHTS)})")
    add("--small", action="store_true", help="for single changes: --scale {scale} --queries {queries}".format(**SMALL))
    add("--scale", type=int, help=f"millions of rows in the main table (default: {STANDARD['scale']})")
    add("--queries", type=int, help=f"in each night (default: {STANDARD['queries']})")
    add("--machines", nargs="+", type=int, default=[4], metavar="N", help="0 is the embedded store (default: 4)")
    add("--cores", help="of each executor (default: an equal share, at least 2)")
    add("--memory", help="of each executor, such as 2g")
    add("--idle", nargs="+", type=int, default=[0], metavar="SECONDS", help="of a new cluster, untimed (default: 0)")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="a session setting of our nights")
    add("--peers", nargs="*", choices=PEERS, default=PEERS, help="name none to time our side alone (default: both)")
    add("--seed", type=int, default=1)
    add("--query-seed", type=int, help="other nights over the same data (default: --seed)")
    add("--runs", type=int, default=3, help="timed nights of each; 0 only prepares data and answers (default: 3)")
    add("--sample", type=int, default=200, metavar="N", help="peers run, and we check, N queries (default: 200)")
    add("--profile", type=int, default=0, metavar="N", help="show the CPU time of N queries, on the embedded store")
    add("--only", default="", metavar="TEXT", help="profile only queries that have this in their names")
    add("--limit", type=float, metavar="SECONDS", help="give up on a night of ours that takes longer")
    add_checkouts_option(parser)


def add_checkouts_option(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--checkouts", nargs="+", type=Path, default=[engine.ROOT], metavar="DIR", help="time their builds, in turn")


class Peer(Protocol):
    name: str
    queries: dict[Path, str]
    """Those of the sample that it runs."""

    def time(self) -> Any:
        """Runs them once, and gives the `seconds` and `cpu_seconds`."""


class Timings:
    """One engine's nights."""

    def __init__(self) -> None:
        self.runs: dict[str, list[float]] = collections.defaultdict(list)

    def add(self, figures: Figures) -> None:
        for name, value in figures.items():
            self.runs[name].append(value)

    def __str__(self) -> str:
        return "; ".join(
            f"{name} " + ", ".join(str(round(run, 1)) for run in runs) + ("" if isinstance(runs[0], int) else " s")
            for name, runs in self.runs.items()
        )


def run(options: argparse.Namespace) -> None:
    """Races every night, also after one has failed, and prints the figures of all last."""
    settle(options)
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the cluster is stopped too.
    summary, failed = [], False
    totals: dict[str, Figures] = collections.defaultdict(lambda: {WALL: 0, CPU: 0})
    for name in options.nights:
        try:
            race = Race(name, options)
            summary += race.run()
            for label, timings in race.ours.items():
                for figure in (WALL, CPU):
                    totals[label][figure] += statistics.median(timings.runs[figure])
        except SystemExit as failure:
            summary.append(f"{name} night FAILED: {failure}")
            print(summary[-1])
            failed = True
    print("", *summary, sep="\n")
    if failed:
        sys.exit(1)
    for label, total in totals.items():
        print(f"All nights, by medians, {label}: total wall {total[WALL]:.1f} s, total CPU {total[CPU]:.1f} s")


def settle(options: argparse.Namespace) -> None:
    """Fills in the race's size, and exits if an option is wrong."""
    for name, usual in (SMALL if options.small else STANDARD).items():
        if getattr(options, name) is None:
            setattr(options, name, usual)
    settle_checkouts(options)
    if min(options.scale, options.queries, options.sample) < 1 or min(options.runs, options.profile, *options.idle) < 0:
        sys.exit("--scale, --queries and --sample must be at least 1, and --runs, --profile and --idle at least 0.")
    if any(machines != 0 and machines < 3 for machines in options.machines):
        sys.exit("--machines must be at least 3, or 0 for the embedded store.")


def settle_checkouts(options: argparse.Namespace) -> None:
    options.checkouts = [checkout.resolve() for checkout in options.checkouts]
    for checkout in options.checkouts:
        if not (checkout / "hypercube").is_file():
            sys.exit(f"{checkout} is not a checkout: it has no ./hypercube.")


def systems_of(options: argparse.Namespace, homes: Path, settings: list[str]) -> dict[str, engine.Engine]:
    """Each checkout's engine by its label, with a home of its own below `homes`."""
    return {
        f"{number}-{checkout.name}": engine.Engine(["--home", homes / str(number)], options.work, settings, checkout)
        for number, checkout in enumerate(options.checkouts, 1)
    }


def for_night(name: str, benchmark: str, shared: argparse.Namespace) -> argparse.Namespace:
    """The options that name one night's queries and tables."""
    own = {"benchmark": f"{benchmark}-{name}", "workload": name, "transfers": shared.scale * TRANSFERS_PER_SCALE}
    return argparse.Namespace(**vars(shared) | own)


class Race:
    """One night, run by each checkout on each shape, and by the peers."""

    def __init__(self, name: str, shared: argparse.Namespace) -> None:
        self.options = options = for_night(name, "race", shared)
        self.record = Record.new(options)
        self.folder, self.homes = self.record.folder / "queries", self.record.folder / "homes"
        yardstick.write(options, self.folder, options.queries)
        self.queries = night_folder.read(self.folder)
        self.sample = dict(yardstick.sample(self.folder, options.seed, options.sample))
        self.shapes = [
            Shape(machines, options.cores, options.memory, idle)
            for machines in dict.fromkeys(options.machines)
            for idle in (dict.fromkeys(options.idle) if machines else [0])
        ]
        self.systems = systems_of(options, self.homes, options.set)
        self.ours: dict[str, Timings] = collections.defaultdict(Timings)

    def run(self) -> list[str]:
        """Prints the profile, and gives the lines of the summary. It exits if an answer of ours is wrong."""
        options = self.options
        title = f"{options.workload} night: {len(self.queries)} queries, scale {options.scale}, {engine.cores()} cores"
        print(f"\n{title}")
        self.record.figure(title)
        try:
            peers = self._prepare_peers()
            if options.runs or options.profile:
                for system in self.systems.values():
                    system.load(tables.of(options))
            if options.runs:
                self._race(peers)
            if options.profile:
                self._profile()
        finally:
            self.record.answers.release_memory()
            shutil.rmtree(self.homes, ignore_errors=True)
        if options.runs or options.profile:
            self.record.check()
        return list(self.record.facts["ratios"])

    def _prepare_peers(self) -> list[Peer]:
        """Does the work that is not timed and is kept for next time: the data, the answers, and the peers' trials."""
        from duckdb_night import DuckDbNight  # The peers are installed only after the options have been read.

        answers = self.record.answers
        peers: list[Peer] = []
        if "duckdb" in self.options.peers:
            peers.append(DuckDbNight(answers, self.sample))
        for sql in self.sample.values():
            answers.keep(sql)
        answers.release_memory()
        if "clickhouse" in self.options.peers:
            from clickhouse_night import ClickHouseNight

            clickhouse = ClickHouseNight(answers, self.sample)
            for line in clickhouse.failures():
                self.record.figure(f"  {line}")
            if clickhouse.queries:
                peers.append(clickhouse)
        return peers

    def _race(self, peers: list[Peer]) -> None:
        theirs = {peer: Timings() for peer in peers}
        for number in range(self.options.runs):
            for peer, timings in theirs.items():
                cost, factor = peer.time(), len(self.queries) / len(peer.queries)
                timings.add({WALL: factor * cost.seconds, CPU: factor * cost.cpu_seconds})
                print(f"  {peer.name}: {timings}")
            for build in self.systems:
                for shape in self.shapes:
                    self._time_ours(build, shape, number)
        for peer, timings in theirs.items():
            scaled = f", scaled from {len(peer.queries)} queries" if len(peer.queries) < len(self.queries) else ""
            self.record.figure(f"  {peer.name}{scaled}: {timings}")
        for label, ours in self.ours.items():
            self.record.figure(f"  {label}: {ours}")
            for peer, timings in theirs.items():
                self.record.ratio(f"    time / {peer.name}'s", ours.runs[WALL], timings.runs[WALL])
                self.record.ratio(f"    CPU time / {peer.name}'s", ours.runs[CPU], timings.runs[CPU])

    def _time_ours(self, build: str, shape: Shape, number: int) -> None:
        out, label = self.record.folder / build / f"night-{self.shapes.index(shape)}-{number}", f"{build}, {shape}"
        with cold_night.fresh_copy(self.systems[build], shape) as system:
            self.ours[label].add(cold_night.time_night(system, shape, self.folder, out, self.options.limit))
        print(f"  {label}: {self.ours[label]}")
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
            self.record.figure(f"  {label}, embedded, {len(chosen)} queries one at a time, warm:")
            cpu_each.compare(profiles, chosen, self.record)
            self.record.answers.release_memory()
