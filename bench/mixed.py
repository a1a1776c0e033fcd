#!/usr/bin/env python3
"""Writes the varied night with every tenth hunt in layers: mixed.py OUT [QUERIES=2000] [SEED=1].

Such a hunt follows transfers that CTEs have filtered and then united, deduplicated, summed, screened or put through a
window. So one night over one set of tables has both the joins and the shuffles of layered SQL.
"""

import itertools
import random
from collections.abc import Iterator

import night_folder
import varied

EVERY = 10
# The layers leave so few transfers that a hunt from a watchlist would find nothing.
WIDE = {"start": "large", "party": "none"}
COLUMNS = "m.transfer_id, m.src, m.dst, m.amount, m.ts, m.channel"
LAYERS = {
    "latest": f"""ranked AS (
  SELECT *, row_number() OVER (PARTITION BY src, dst ORDER BY ts DESC, transfer_id) AS recency FROM in_scope),
moves AS (SELECT {COLUMNS} FROM ranked m WHERE m.recency = 1)""",
    "daily": """moves AS (
  SELECT min(transfer_id) AS transfer_id, src, dst, sum(amount) AS amount, min(ts) AS ts, max(channel) AS channel
  FROM in_scope GROUP BY src, dst, CAST(ts AS DATE))""",
    "no-hubs": f"""inflows AS (SELECT dst, count(*) AS receipts FROM in_scope GROUP BY dst),
moves AS (SELECT {COLUMNS} FROM in_scope m JOIN inflows i ON i.dst = m.dst WHERE i.receipts <= 50)""",
    "jumps": f"""sequenced AS (
  SELECT *, lag(amount) OVER (PARTITION BY src ORDER BY ts, transfer_id) AS earlier FROM in_scope),
moves AS (SELECT {COLUMNS} FROM sequenced m WHERE m.earlier IS NULL OR m.amount > m.earlier * 1.5)""",
    "united": f"""moves AS (
  SELECT {COLUMNS} FROM in_scope m JOIN accounts a ON a.account_id = m.src WHERE a.kind = 'business'
  UNION ALL
  SELECT {COLUMNS} FROM in_scope m
  WHERE NOT EXISTS (SELECT 1 FROM accounts a WHERE a.account_id = m.src AND a.kind <> 'personal'))""",
}


def draw(queries: int, seed: int) -> Iterator[tuple[str, str]]:
    """The night's queries, as (name, SQL)."""
    rng, layers = random.Random(seed), itertools.cycle(LAYERS.items())
    for number, (name, sql, hunt) in enumerate(varied.draw_with_hunts(queries, seed), start=1):
        if number % EVERY:
            yield name, sql
        else:
            kind, ctes = next(layers)
            floor, day = rng.randint(1000, 4000), rng.randint(1, 31)
            scope = f"SELECT * FROM transfers WHERE amount >= {floor} AND ts >= TIMESTAMP '2026-10-{day:02} 00:00:00'"
            wide = varied.Hunt(hunt.form | WIDE, rng)
            yield f"{kind}-{hunt.form['shape']}", wide.sql(f"in_scope AS ({scope}),\n{ctes}")


if __name__ == "__main__":
    night_folder.main(draw, __doc__)
