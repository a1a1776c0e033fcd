# A WITH with rand() lost columns that were still read

**Found by.** An independent tester found the first form, and the developer who mended it the second.

**How it showed.** Reading twice a `WITH` over a view that twice reads a `WITH` with `rand()` failed with `IndexOutOfBoundsException`. Reading such a stored view or DataFrame twice, for different columns, failed with "Could not find src".

**Cause.** Spark does not inline such a `WITH`, and prunes it in `PushdownPredicatesAndPruneColumnsForCTEDef`. To push a new filter, that rule goes back to a definition's first plan, whose readers still have the columns that their own definitions have lost. It also knows a definition only by its id, which two copies share.

**Fix.** `KeepNestedReadersPruned` has the rule go back to the present plan. `NumberCopiedWithsApart` gives each copy its own ids, and leaves cached parts as they are, so that Spark still finds them.

**Test.** `StoredViewPlansTest.aViewWithARandomWithClauseIsReadTwice`, and `aRandomWithThatReadsAnother` and `aDataFrameWithARandomWithIsReadTwice` in `ValidQueriesTest`.

**Cost.** Such a definition may test an earlier form of its readers' filters as well as the last.

## One such DataFrame over another

An independent tester found that two readings of that failed with "key not found". `ShareChoicesOverJoin` had moved the draw out of both copies into a `WITH` of its own, so they looked deterministic and kept
their common id. Spark counted the new definition's readers in only one copy, and inlined it. The copies then drew again, and were pruned as one.

`NumberCopiedWithsApart` now also numbers the copies that read such a definition. The test is `ValidQueriesTest.aDataFrameWithARandomWithOverAnotherIsReadTwice`. No cost was measured.
