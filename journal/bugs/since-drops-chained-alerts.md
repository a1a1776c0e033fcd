# `--since` gave no rows for a query that reads another's result

**Found by.** An independent tester.

**How it showed.** Under `--since`, `results('ada/rings') JOIN accounts` was complete and empty, although the night had just found a ring.

**Cause.** `since` took a result's scan for rows from outside the store, which are never new.

**Fix.** A result's plan has a `ResultMark` with the version and the `since` of its report. `ResultsByAge` takes a result of `since` as all new and one of an old version as all old, and refuses any other. It also refuses what a result without its old rows cannot answer: a join of two such results, or a test of what one lacks.

**Test.** `ResultsTest.aChainUnderSinceTakesTheFirstQuerysRowsAsNew`.

**Cost.** New refusals. A chain follows up only the first query's new rows, so it does not join an old ring with a new row of `accounts`, as one query would. The manual says so.
