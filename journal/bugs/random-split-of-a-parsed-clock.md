# A remote `randomSplit` of a join lost and repeated rows beside `TIMESTAMP 'now'`

**Found by.** A lead from the check of the fourth fixes.

**How it showed.** PySpark over Spark Connect split a join of 1,000 rows that had an age by `TIMESTAMP 'now'`. The two splits had 995 rows, with 750 different ids.
Spark's own splits were right, and so were ours with `current_timestamp()` or a cast of `'now'`.

**Cause.** The parser makes a constant of that literal, and a remote client's text is parsed again for each split. `ChangingColumns` took the age to be steady, and the rows were dealt out by its hash.

**Fix.** A constant date or time, or a `VALUES` list, counts as changing if its statement quotes that word anywhere. So do `'today'`, `'tomorrow'` and `'yesterday'` as dates, which differ across midnight.
We first took every constant date to be the clock, and dropped that: a steady column would then be sorted after a draw, and no longer keep its row in place.
We next looked only at the constant's own place in the text, and a tester who read that fix lost rows again with a parameter or an emoji before it.

**Test.** `ActionsTest.norByAClockThatTheParserReads` and `aSplitIsSpreadByADayOnlyIfThatStays`.

**Cost.** A split that has no other column runs in one task.
