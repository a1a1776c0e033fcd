"""One long query, with a machine killed or frozen part of the way through it, against the same query left alone.

Every run with a fault follows its own warm run without one, so that a cluster that is still gaining speed flatters
neither. Choose --transfers so that the query takes a minute or more.
"""

import collections
import itertools
import statistics
import sys
import time
from pathlib import Path

import engine
import machine
import tables


def add_options(parser):
    parser.add_argument("--query", default="01", help="a reference query's prefix, or a file (default: 01)")
    parser.add_argument("--faults", nargs="+", choices=machine.FAULTS, default=list(machine.SIGNALS))
    parser.add_argument("--at", nargs="+", type=int, default=[25, 50, 80], metavar="PERCENT")
    parser.add_argument("--warm-up", metavar="PREFIX", help="a shorter query to run after each fault, to save time")
    machine.add_options(parser)


def measure(options, record):
    with engine.opened(options) as system:
        system.load(tables.of(options))
        runs = Runs(system, options, record)
        system.run("query", runs.file)
        calm, struck = collections.defaultdict(list), collections.defaultdict(list)
        for number, percent, fault in itertools.product(range(options.runs), options.at, options.faults):
            name = f"{fault}-{percent}-{number}"
            victim = machine.choose(system, options, "worker")
            # An executor that has just started is slow, and one has just started after every fault.
            system.run("query", runs.warm_up)
            seconds = runs.time(f"before-{name}")
            calm[fault, percent].append(seconds)
            struck[fault, percent].append(runs.time(name, lambda: victim.strike(fault), seconds * percent / 100))
            victim.revive()

    for (fault, percent), seconds in struck.items():
        record.ratio(f"time with a {fault} at {percent}% / without", seconds, calm[fault, percent])
    if {"kill", "freeze"} <= set(options.faults):
        for percent in options.at:
            extra = statistics.median(struck["freeze", percent]) - statistics.median(struck["kill", percent])
            record.figure(f"a freeze at {percent}% costs {extra:+.1f} s beside a kill")
    record.figure(f"shuffled / estimate, at most: {max(runs.overruns):.3f}")


class Runs:
    def __init__(self, system, options, record):
        self.system, self.record = system, record
        self.file, self.warm_up = query_file(options.query), query_file(options.warm_up or options.query)
        self.overruns = []

    def time(self, name, strike=None, after_seconds=0):
        out = self.record.folder / name
        query = self.system.start("query", self.file, "--out", out)
        if strike:
            await_start(out, query)
            time.sleep(after_seconds)
            if out.exists():
                sys.exit(f"The query ended before the fault of {name} could strike.")
            strike()
        report = self.system.finish(query)
        self.record.expect(out, self.file.read_text())
        self.overruns.append(report["shuffled_rows"] / max(report["estimated_rows"], 1))
        print(f"{name:20} {report['seconds'][0]:8.1f} s, shuffled / estimate {self.overruns[-1]:.2f}")
        return report["seconds"][0]


def query_file(name):
    return Path(name) if name.endswith(".sql") else next(engine.QUERIES.glob(f"{name}*.sql"))


def await_start(out, query):
    """The client makes its draft of --out just before it sends the query."""
    while query.poll() is None and not any(out.parent.glob(".hypercube-draft-*")):
        time.sleep(0.01)
