# `--since` gave no rows for a query that reads another's result

**Found by.** An independent tester.

**How it showed.** Under `--since`, `results('ada/rings') JOIN accounts` was complete and empty, although the night had just found a ring.

**Cause.** `since` took a result's scan for rows from outside the store, which are never new.

**Fix.** A result's plan has a `ResultMark` with the version and the `since` of its report. `ResultsByAge` takes a result of `since` as all new and one of an old version as all old, and refuses any other. It also refuses what a result without its old rows cannot answer: a join of two such results, or a test of what one lacks.

**Test.** `ResultsTest.aChainUnderSinceTakesTheFirstQuerysRowsAsNew`.

**Cost.** New refusals. A chain follows up only the first query's new rows, so it does not join an old ring with a new row of `accounts`, as one query would. The manual says so.

**A gap in this fix.** Another tester split `GROUP BY` and its threshold over two queries. The reader tested a count of tonight's rows alone, and missed an alert. A report now names the columns that depend on an aggregate, and `AggregateTests` follows them into each reader. It also counts an aggregate over whole tables, which may refuse a sound reader. A result that was stored without the field is not protected. The test is `ResultsTest.aChainUnderSinceDoesNotTestAnAggregateOfTheNewTuples`.

The same tester found a result of `since` taken for a whole one. `result_changes` called all old rows `gone`, and now leaves those out unless `previous` is named. A `NOT IN` could look in the result of an earlier `since`, which is now refused (`ResultsTest.aResultOfNewTuplesDoesNotShowThatARowIsAbsent`). A reader without `since` still gets the latest result even if it has only new tuples, since a second night that follows up those tuples is an ordinary use.
