# A back-test hid the next night's alerts

**Found by.** An independent tester.

**How it showed.** After a named `--sweep` with lower thresholds, an alert that was new on the next night was `continuing`.

**Cause.** The night before was simply the latest with a result. A night of an old `--version` or of `--since` counted too.

**Fix.** A report names its swept parameters, and `ResultSeries` passes over the results that cannot precede the present one. If the latest result is itself a back-test, `result_changes` asks which night is meant.

**Test.** `ResultsTest.aBackTestIsNotTheNightBefore`.

**Cost.** A process reads the start of each earlier night's log once. A sweep that an earlier build has stored does not say so, and counts as a plain night.
