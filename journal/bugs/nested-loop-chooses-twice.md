# An outer join on a range lost and doubled rows, without a fault

**Found by.** An independent tester, who read Spark's operators.

**How it showed.** 500 bands were left-joined by a range to the first three rows of each group, by `row_number()` through ties. The result had 464 rows with 358 bands. `LIMIT`, `any_value` and `rand()` did the same.

**Cause.** Spark's nested loop runs its streamed input twice, for the pairs and for the lone broadcast rows. Rows leave a shuffle in another order each time, so the choice fell otherwise. A Cartesian product has the same flaw.

**Fix.** `ShuffleBeforeRereadingChoice` puts a shuffle between the choice and the join. A second tester found that `mapInPandas` was not taken for a choice, which it now is, like `mapPartitions` (`SparkFixesTest.orOfEachPartition`).

**Test.** `SparkFixesTest.aNestedLoopSeesOneChoiceOfItsInput` and `forThatItShufflesAnInputThatChooses`.

**Cost.** One more shuffle of that input, which the bound of a nested loop already allowed for.
