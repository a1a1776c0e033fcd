"""One long query, with a machine killed or frozen part of the way through it, against the same query left alone.

Choose --transfers so that the query takes a minute or more.
"""

import statistics
import sys
import time

import engine
import machine


def add_options(parser):
    parser.add_argument("--query", default="01", metavar="PREFIX", help="which reference query (default: 01)")
    parser.add_argument("--faults", nargs="+", choices=machine.SIGNALS, default=list(machine.SIGNALS))
    parser.add_argument("--at", nargs="+", type=int, default=[25, 50, 80], metavar="PERCENT")
    parser.add_argument("--warm-up", metavar="PREFIX", help="a shorter query to run after each fault, to save time")
    machine.add_options(parser)


def measure(options, record):
    file = next(engine.QUERIES.glob(f"{options.query}*.sql"))
    with engine.opened(options) as system:
        system.load(engine.data_for(system, options))
        overruns = []
        warm_up = next(engine.QUERIES.glob(f"{options.warm_up or options.query}*.sql"))

        def run(name, fault=None, after_seconds=0):
            victim = machine.choose(system, options, "worker")
            # Executors that have just started are slow, and one has just started after every fault.
            system.run("query", warm_up if overruns else file)
            out = record.folder / name
            query = system.start("query", file, "--out", out)
            if fault:
                await_start(out, query)
                time.sleep(after_seconds)
                if out.exists():
                    sys.exit(f"The query ended before the fault of {name} could strike.")
                victim.strike(fault)
            report = system.finish(query)
            if fault:
                victim.revive()
            record.expect(out, file.read_text())
            overruns.append(report["shuffled_rows"] / max(report["estimated_rows"], 1))
            print(f"{name:14} {report['seconds'][0]:8.1f} s, shuffled / estimate {overruns[-1]:.2f}")
            return report["seconds"][0]

        alone = [run(f"alone-{number}") for number in range(options.runs)]
        for percent in options.at:
            moment = statistics.median(alone) * percent / 100
            seconds = {}
            for fault in options.faults:
                seconds[fault] = [run(f"{fault}-{percent}-{number}", fault, moment) for number in range(options.runs)]
                record.ratio(f"time with a {fault} at {percent}% / without", seconds[fault], alone)
            if len(seconds) == 2:
                extra = statistics.median(seconds["freeze"]) - statistics.median(seconds["kill"])
                record.figure(f"a freeze at {percent}% costs {extra:+.1f} s beside a kill")
    record.figure(f"shuffled / estimate, at most: {max(overruns):.3f}")


def await_start(out, query):
    """The client makes its draft of --out just before it sends the query."""
    while query.poll() is None and not any(out.parent.glob(".hypercube-draft-*")):
        time.sleep(0.01)
