# A division by zero was reported as `SLACK_EXHAUSTED`

**Found by.** An independent tester.

**How it showed.** `SELECT 1 / (a.id - b.id)` over a full join of four rows ended with "Run it again".

**Cause.** Spark tries a failed task four times, and each attempt fetches its rows. [The ledger](../decisions/repeated-fetches.md) refused the third, and its own error took the place of the query's.

**Fix.** If a task of that stage has failed with an error in the data, the refusal reports that error.

**Test.** `ChangingExecutorsTest.ifTheQuerysOwnErrorMadeItFetchAgainThatIsWhatItReports`.

**Cost.** None.
