# The parts of an RDD's `randomSplit` overlapped after a LIMIT's rows were lost

**Found by.** A developer, during [an earlier fix](random-split-under-a-limit.md).

**How it showed.** The shuffle that gathers the rows of a `LIMIT` was lost between two parts, and the second part repeated rows of the first.

**Cause.** That shuffle holds the only copy of the choice, and its map tasks chose again.

**Fix.** A job that splits already sorts all the gathered rows. `SameChoiceRdd` has it tell the driver their number and digest, and fail with `WORKERS_LOST` if the first such job told others.

| Option | Verdict |
|---|---|
| Sort below the `LIMIT` | Every `limit(10).rdd` would compute its whole join |
| Store the shuffle's input twice | Not built. The shuffle may run before a split is known, and in PySpark any plan may be split, so every `LIMIT` would move its rows twice. A double loss would still need a check |
| Turn Spark's checksums on | They act only on jobs that are running |
| Compare what the parts read | Chosen. It touches no job but those that split |

**Test.** `ActionsTest.itsPartsNeverComeFromTwoChoices` and `itGoesOnIfTheLimitKeepsTheSameRows`.

**Cost.** A hash of each gathered row and one request to the driver, for each part. The part fails instead of outlasting the loss, which is the known issue `random-split-fails-after-loss`.
A PySpark function that is too large to be inspected counts as a split here too.
