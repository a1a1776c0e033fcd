# A stored function's argument was checked in rows that skip the call

**Found by.** An independent tester of [the check for rounding](stored-function-rounds-arguments.md).

**How it showed.** `if(id % 2 = 0, sent(id / 2), 0)` failed with "would be rounded" if `sent` read its argument in a subquery.

**Cause.** The subquery becomes a join, whose key is computed for every row.

**Fix.** The subquery reads a cast that cannot fail, and the call checks the argument before it gives the subquery's value.

**Test.** `StoredFunctionsTest.anArgumentIsNotCheckedInARowThatSkipsTheCall`.

**Cost.** `NOT f(x)` over an `EXISTS` is no longer a plain anti join, if `x` has a finer type than its parameter.
