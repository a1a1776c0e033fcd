# A sweep gave a reader the rows of all parameters

**Found by.** An independent tester.

**How it showed.** Under `--sweep`, a reader of `results('ada/mules')` had the alerts of all thresholds under each threshold.

**Cause.** Each text was swept alone, so the reader joined the whole result to each row of parameters.

**Fix.** A sweep tells the call for which `SweptRow` it is analysing. A result of the same sweep is filtered by that row, and loses the parameters' columns. Another sweep's result must be asked for by its night.

**Test.** `ResultsTest.eachRowOfASweepReadsItsOwnRowsOfAChain`.

**Cost.** A reader is copied for each row of parameters, so it may have 1,000, and none twice. It can no longer name the parameters' columns.

**A gap in this fix.** Another tester ran two back-tests with different values. The second was compared with the first, which had no rows for its values, so all its alerts were new. A report now has a digest of the values, and a sweep over other values is passed over. Where that would leave no result, or one of an older version, the call is refused. So a nightly sweep needs `previous =>` once after its values change. The test is `ResultsTest.aSweepIsNotComparedWithOneOverOtherValues`.
