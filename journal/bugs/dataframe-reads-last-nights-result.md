# A night's DataFrame read the result of the night before

**Found by.** An independent tester.

**How it showed.** A temporary view of a DataFrame over `result_changes('ada/mules')`, in a night beside `ada/mules`, gave the alerts of the night before.

**Cause.** A call chose its result once, when it was analysed, and a DataFrame keeps its analysed plan.

**Fix.** The plan remembers the call. `ResultBinding` asks it again when a query names the view, and when a DataFrame is run. [The decision](../decisions/resolving-results.md) has the options.

**Test.** `ResultsTest.aDataFrameReadsTheResultOfTheNightThatNamesItsView`. An older test asserted that a DataFrame which has never run keeps a dropped night's rows. It now asserts that only one which has been planned does.

**Cost.** A plain `spark.sql` or a DataFrame looks its results up twice. A query of a night or of the command line does not.
