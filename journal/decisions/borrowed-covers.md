# Starting from another form's covering query

## The problem

A query started from a covering query only if it had the same form: the same links, and limits on the same columns. In a varied night of 2,000 queries, the 1,034 reductions without a cover took half of the passes' CPU time.
Of those, 59 costly ones implied a cover that the night reduced in any case, and they took 12.7 of the 93 s. A ring with one more filter than its team's is such a query.

## Options

| Option | Verdict |
|---|---|
| **A query without a cover of its own takes the strictest that it implies** | Kept. No cover is added or changed |
| The same for selective queries, such as those from a watchlist | Not built. They would save 1.8 s, and 292 quick answers would wait for a cover |
| A cover starts from a looser cover | Not built. It might save 8 s. But a cover that passes to another generation would need its parent there, and that is where [a night once hung](recovery-by-shard.md) |
| A cover that implies another is dropped | Not built. Nothing tells beforehand how much the looser one leaves |

## Measured

The plans of two nights over 6 million transfers were replayed side by side, once, as in [semi-join-kernel.md](semi-join-kernel.md). Another 71 queries had a cover, and the passes took 78.6 s of CPU against 83.7. All 2,000 answers were the same.

We had expected twice that gain. Several of the costliest queries start while the night is still being checked, when only its sample's covers exist. Some of those covers are also reduced again later, with the whole night's constants.
At full size the checks end before the layout is built, so we expected neither there. [That was wrong](the-first-result.md#the-samples-covering-queries).
