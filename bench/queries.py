"""The 13 reference queries, one at a time: time against DuckDB and --pairwise, and rows and balance at --workers.

Each query runs once more than --runs in one engine, and its first run, which warms the JVM, is not counted.
"""

import json
import statistics

import engine
import tables


def add_options(parser):
    parser.add_argument("--only", nargs="+", default=[""], metavar="PREFIX", help="such as 01 08")
    parser.add_argument("--workers", nargs="+", type=int, default=[], metavar="N", help="also report rows at N workers")
    parser.add_argument("--no-pairwise", action="store_true", help="leave Spark's own joins out")
    parser.add_argument("--pairwise-runs", type=int, help="if fewer than --runs")


def measure(options, record):
    files = [file for file in sorted(engine.QUERIES.glob("*.sql")) if file.name.startswith(tuple(options.only))]
    with engine.opened(options) as system:
        system.load(tables.of(options))

        def run(file, variant, *words):
            out = record.folder / variant / file.stem
            report = system.run("query", file, "--out", out, *words)
            record.expect(out, file.read_text())
            return report

        if options.runs:
            compare_times(files, run, options, record)
        for workers in options.workers:
            count_rows(files, run, workers, record)


def compare_times(files, run, options, record):
    def warm(runs, variant, *words):
        return lambda file: run(file, variant, "--repeat", runs + 1, *words)["seconds"][1:]

    timers = {"hypercube": warm(options.runs, "hypercube")}
    if not options.no_pairwise:
        timers["pairwise"] = warm(options.pairwise_runs or options.runs, "pairwise", "--pairwise")
    if not options.no_check:
        from oracle import Oracle  # Needs DuckDB, which --no-check does without.

        duckdb = Oracle(tables.of(options), native=False, memory=options.duckdb_memory)
        timers["DuckDB"] = lambda file: [cost.seconds for cost in duckdb.costs(file.read_text(), options.runs)]

    print(f"{'seconds (median)':28}", *(f"{name:>10}" for name in timers))
    seconds = {name: {} for name in timers}
    for file in files:
        for name, timer in timers.items():
            seconds[name][file.stem] = timer(file)
        print(f"{file.stem:28}", *(f"{statistics.median(times[file.stem]):10.2f}" for times in seconds.values()))
    (record.folder / "seconds.json").write_text(json.dumps(seconds))
    totals = {name: [sum(one_run) for one_run in zip(*times.values())] for name, times in seconds.items()}
    print(f"{'all':28}", *(f"{statistics.median(total):10.2f}" for total in totals.values()))

    ours = seconds.pop("hypercube")
    for peer, theirs in seconds.items():
        worst = max(ours, key=lambda query: statistics.median(ours[query]) / statistics.median(theirs[query]))
        for query in sorted({worst, "01-triangle"} & ours.keys()):
            label = f"{query}{' (the worst)' if query == worst else ''}"
            record.ratio(f"time / {peer}, {label}", ours[query], theirs[query])
        record.ratio(f"time / {peer}, all {len(files)}", totals["hypercube"], totals[peer])


def count_rows(files, run, workers, record):
    headings = ("cells", "shuffled M", "textbook M", "max x N, M", "max / mean", "/ estimate", "rounds", "fallbacks")
    print(f"\n{f'--workers {workers}':28}", *(f"{heading:>10}" for heading in headings))
    reports, accuracies = [], []
    for file in files:
        report = run(file, f"workers-{workers}", "--workers", workers)
        reports.append(report)
        accuracies.append(report["shuffled_rows"] / max(report["estimated_rows"], 1))
        figures = (
            report["shuffled_rows"] / 1e6,
            report["textbook_rows"] / 1e6,
            report["worker_rows_max"] * workers / 1e6,
            report["worker_rows_max"] / max(report["worker_rows_mean"], 1e-9),
            accuracies[-1],
        )
        print(
            f"{file.stem:28} {report['cells']:10}",
            *(f"{figure:10.2f}" for figure in figures),
            f"{report['shuffle_rounds']:10} {len(report['fallbacks']):10}",
        )
    charged = sum(report["worker_rows_max"] for report in reports) * workers
    textbook = sum(report["textbook_rows"] for report in reports)
    record.figure(f"shuffled / estimate, {workers} workers: {min(accuracies):.3f} to {max(accuracies):.3f}")
    record.figure(f"worker_rows_max x {workers} workers, in all: {charged / 1e6:.0f} million")
    record.ratio(f"that / textbook, {workers} workers", [charged], [max(textbook, 1)])
    savings = [report["textbook_rows"] / max(report["shuffled_rows"], 1) for report in reports]
    record.figure(f"textbook / shuffled for the median query, {workers} workers: {statistics.median(savings):.2f}")
