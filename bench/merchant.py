"""The triangle with the merchant, who is paid 2% of all transfers, and at the same size without.

Without the merchant, those transfers are not dropped: each goes to another account, picked by its id.
"""

import engine
import tables

MERCHANT = "(SELECT dst FROM transfers GROUP BY dst ORDER BY count(*) DESC LIMIT 1)"
TRANSFERS_WITHOUT = f"""
SELECT t.transfer_id, t.src, coalesce(other.account_id, t.dst) AS dst, t.amount, t.ts, t.channel
FROM transfers t
LEFT JOIN (SELECT account_id, row_number() OVER (ORDER BY account_id) - 1 AS rank FROM accounts) other
  ON other.rank = CASE WHEN t.dst = {MERCHANT} THEN t.transfer_id % (SELECT count(*) FROM accounts) ELSE -1 END
"""


def add_options(parser):
    parser.add_argument("--workers", type=int, help="lay the grid out for this many")


def measure(options, record):
    file = engine.QUERIES / "01-triangle.sql"
    triangle = file.read_text()
    workers = ["--workers", options.workers] if options.workers else []
    with engine.opened(options) as system:
        source = tables.of(options)
        data = source.place_for(system)
        versions = {"with": system.load(source)}
        even = system.make_once(f"{data}-no-merchant", "query", TRANSFERS_WITHOUT, "--pairwise")
        versions["without"] = system.run("load", f"transfers={even}")["version"]
        meanings = {"with": triangle, "without": over(TRANSFERS_WITHOUT, triangle)}

        seconds = {variant: [] for variant in versions}
        for run in range(options.runs):
            for variant, version in versions.items():
                out = record.folder / f"{variant}-{run}"
                report = system.run("query", file, "--version", version, "--repeat", 4, "--out", out, *workers)
                record.expect(out, meanings[variant])
                seconds[variant].append(min(report["seconds"]))
                balance = report["worker_rows_max"] / max(report["worker_rows_mean"], 1e-9)
                print(f"{variant:8} the merchant: {seconds[variant][-1]:.2f} s at best of 4; max / mean {balance:.2f}")
    record.ratio("time with / without the merchant", seconds["with"], seconds["without"])


def over(transfers, query):
    """The query, reading another query's rows in place of the transfers."""
    return f"WITH changed AS MATERIALIZED ({transfers})\n{query.replace(' transfers ', ' changed ')}"
