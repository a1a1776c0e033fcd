# A back-test that failed stopped a later night's readers

**Found by.** An independent tester of [the rule that a failed query has no older result](results-gives-older-night.md).

**How it showed.** After a sweep of `watched` had failed, the next night's `results('watched')` failed with `RESULT_NOT_FOUND`. After a sweep that succeeded it read the plain result.

**Cause.** Only a result's report said that its query was a sweep, and a failed query has none.

**Fix.** The night's log says `swept`. A night's reader passes over the failure of a sweep, or of a night of an older version, as it would over their results. Expiry keeps the last failure that does count.

**Test.** `ResultsTest.aNightPassesOverABackTestThatHasFailed`, and the test after it.
