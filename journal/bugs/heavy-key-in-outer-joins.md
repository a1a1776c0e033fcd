# One task joined all of a heavy key in an outer, semi or anti join

**Found by.** The developer of [the work on pairs](../decisions/pairs-and-frames.md#what-is-left).

**How it showed.** In `HeavyKeySplitTest`, one task had all the rows of a key that is a third of its table. At full size a merchant's 120 million transfers would go to one core.

**Cause.** An inner join with a heavy key gets a grid. The other kinds meet in the shards, where a heavy key's rows are fetched to a partition of their own.

| Option, judged by reading | Why not |
|---|---|
| Exchange both sides, and let Spark split the skewed partition | It moves every row, to spare 2% of them a move |
| Cut the heavy partition in several, each with all the partners | The partners' scan would repeat rows, so any other plan of Spark's for that join would answer wrongly |

**Fix.** `HeavyKeySplit` plans a union of two joins. The ordinary keys meet in place. The heavy keys' rows stay in their shards and meet a copy of their partners. The scans have no row in common, so any plan of the two joins is right.
It applies on a cluster, where the key likely has a million rows and twice a core's even share, and its partners are few enough to copy.

**Test.** `HeavyKeySplitTest`.

**Cost.** The partners' copies, which the estimate counts. The gain has not been timed.

**What remains.** The key stays with one task if its partners are many, if a side is more than a filtered scan or may raise an error, if the join is full or lies under another, or if a grouping or window above uses the key.
