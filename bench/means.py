"""What folding, bands, pruning and skew handling save at --workers, alone and together, and what they cost in time.

One engine does it all, through the shell. Every choice of means is explained, which counts its rows without moving
them. Those named by --time are also run and checked.
"""

import json

import engine
import tables

MEANS = ("fold", "bands", "prune", "skew")
CHOICES = {
    "all": MEANS,
    **{f"no-{left_out}": tuple(means for means in MEANS if means != left_out) for left_out in MEANS},
    **{f"only-{means}": (means,) for means in MEANS},
    "none": (),
}


def add_options(parser):
    parser.add_argument("--workers", type=int, default=250, help="lay the grids out for this many (default: 250)")
    parser.add_argument("--time", nargs="*", choices=CHOICES, default=list(CHOICES)[:5], metavar="CHOICE")


def measure(options, record):
    queries = {file.stem: file.read_text() for file in sorted(engine.QUERIES.glob("*.sql"))}
    warm_up = [f"CALL explain_analyze({literal(sql)})" for sql in queries.values()]
    script = [*warm_up, f"SET spark.hypercube.workers = {options.workers}"]
    for choice in CHOICES:
        script += settings(choice) + [f"CALL explain({literal(sql)})" for sql in queries.values()]
    for choice in options.time:
        script += settings(choice)
        for name, sql in queries.items():
            out = record.folder / choice / name
            script.append(f"CALL run({literal(sql)}, out => {literal(out.as_uri())})")
            record.expect(out, sql)
    with engine.opened(options) as system:
        system.load(tables.of(options))
        rows = system.shell(script)
    in_order = (json.loads(row["estimate"]) for row in rows if "estimate" in row)
    estimates = {choice: {name: next(in_order) for name in queries} for choice in CHOICES}
    (record.folder / "estimates.json").write_text(json.dumps(estimates))

    record.figure(f"{f'--workers {options.workers}':16} {'shuffled M':>10} {'max x N, M':>10} {'seconds':>10}")
    for choice, of_choice in estimates.items():
        shuffled = sum(estimate["estimated_rows"] for estimate in of_choice.values())
        charged = sum(estimate["estimated_worker_rows_max"] for estimate in of_choice.values()) * options.workers
        reports = [json.loads(file.read_text()) for file in record.folder.glob(f"{choice}/*/_report.json")]
        seconds = f"{sum(report['seconds'][0] for report in reports):10.1f}" if reports else ""
        record.figure(f"{choice:16} {shuffled / 1e6:10.0f} {charged / 1e6:10.0f} {seconds}")


def settings(choice):
    return [f"SET spark.hypercube.{means} = {str(means in CHOICES[choice]).lower()}" for means in MEANS]


def literal(text):
    return "'" + text.replace("\\", "\\\\").replace("'", "\\'").replace("\n", "\\n") + "'"
