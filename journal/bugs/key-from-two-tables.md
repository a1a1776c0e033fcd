# A join whose key read two earlier tables became a Cartesian product

**Found by.** The audit of `167f65e`.

**How it showed.** `transfers t JOIN accounts a ON a.id = t.dst JOIN people p ON p.id = coalesce(t.beneficiary, a.holder)` would have taken hours over a
million rows each, where Spark takes seconds.

**Cause.** A variable of the grid needs a key that one table can compute by itself. This equality had none, so it became a condition that was tested on
every pair of a person and a transfer.

**Fix.** `FlattenedJoins.withBlocksEndedAtKeys` ends the block at the side that such a key reads. That side is joined first, and the key is then a key of
one input. A join that has an ordinary key too stays in its block.

**Test.** `BoundedWorkTest.aKeyThatReadsTwoTablesMakesNoCartesianProduct` counts evaluations against Spark's, and `aRingWithSuchAnEqualityStaysOneRound`.

**Cost.** Such a query takes one more round, and shuffles the first join's output, as Spark does. A case of `keys.sql` that
expected one round for such a join now expects two, and so does the fuzzer.

**Still open.** The ordinary key may be as weak as a currency. Ending the block there too was tried and undone: it gave two rounds to chains and rings whose
ordinary keys are good. Telling them apart needs the keys' statistics, which are not known when the block is recognised.
