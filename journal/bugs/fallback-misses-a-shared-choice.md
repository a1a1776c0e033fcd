# A join that was left to Spark after an error failed if its condition read a shared choice

**Found by.** The query fuzzer.

**How it showed.** The fuzzer's batch 0 of seed 100000003 threw `NoSuchElementException: key not found: -1` in `CubeJoin.fallback`.

**Cause.** `ShareChoicesOverJoin` had made a WITH of a subquery in the join's condition. The joins that a block keeps for its fallback still had that condition, and were
optimised without the WITH's definition.

**Fix.** They leave out a condition that reads a WITH outside them. It is tested above the block in any case.

**Test.** `RepeatedChoicesTest.aJoinThatIsLeftToSparkAfterAnErrorMayCompareWithASharedChoice`, which threw the same.

**Cost.** None.
