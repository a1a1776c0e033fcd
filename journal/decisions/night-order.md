# In which order a night runs its queries

## The problem

A night should be fair among analysts, should not end waiting on one long query, and should not make an analyst with a half-second
query wait until dawn. All three need to know how long a query takes before it has run.

## Knowing the lengths

Asking the planner would run every query's survey twice, so that was not tried. Analysts' queries come in families that differ only
in their constants, so the runner strips the constants (`QueryTemplate`), tries each unseen shape at once, and takes a shape's mean time for
the rest. It knows nothing of tables. If every query is a shape of its own this is no better than plain turns, and no worse.

## The orders

The first version (`b6892b3`) let analysts take turns, longest first. On the baseline night it took 183 s, **and the median query
ended at 173 s**: the 119 quickest queries, with a tenth of the work, had been kept to the end. That is what longest-first does, and
it had not occurred to us that `night.json` reports that very figure.

We replayed that night's measured times through the real `Agenda` on a simulated clock, shuffled among analysts: the mean of 20
shuffles for 200 queries, and of 3 for ten copies of them. Seconds, as total / median completion:

| Queries, lanes | By name | Longest first | With an express line (kept) | Express only while the night is long |
|---|--:|--:|--:|--:|
| 200, 6 | 184 / 85 | 178 / 150 | 185 / 44 | 182 / 117 |
| 200, 16 | 79 / 30 | 77 / 53 | 78 / 16 | 77 / 51 |
| 200, 32 | 49 / 11 | 48 / 24 | 46 / 7 | 48 / 24 |
| 2,000, 6 | 1,753 / 869 | 1,744 / 1,564 | 1,746 / 386 | 1,748 / 386 |
| 2,000, 32 | 341 / 160 | 332 / 291 | 335 / 75 | 339 / 80 |

The express line gives a third of the lanes to quick queries. It cuts the median to between a third and a quarter, and moves the
total by -4% to +4%, and by under 1% at full size. Two refinements were meant to win back that 4%: closing the line near the end (the
last column), and holding back enough quick queries to fill the last gaps (one replay, 200 queries on 6 lanes: 184.6 s against 184.7).
Neither paid for its code, and neither was committed.

These are simulations, in which a query's time does not depend on its neighbours. A real cluster gives idle cores to whoever is left,
which shortens every tail. The express line has not been timed against longest-first on a quiet cluster.
