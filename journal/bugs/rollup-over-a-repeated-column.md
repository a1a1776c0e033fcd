# A ROLLUP over a join failed if its input had one column twice

**Found by.** The query fuzzer.

**How it showed.** The fuzzer's seed 100101466 failed with Spark's assertion "Found duplicate rewrite attributes". The fix that makes a choice once for all
its readers had brought this in.

**Cause.** To know two uses of one ROLLUP as the same, `ShareChoicesOverJoin` gives its columns new ids. A column that was selected twice got two.

**Fix.** Columns with the same values get one id. Going by the old ids was not enough, since a second use has already been given two, and then chose anew.

**Test.** A case of `RepeatedChoicesTest.aChoiceOverAJoinIsMadeOnceForAllItsReaders`.

**Cost.** None.
