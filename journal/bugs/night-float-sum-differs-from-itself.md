# In a night, a floating sum did not equal its own maximum

**Found by.** The audit of `167f65e`.

**How it showed.** An audit asked for `total = (SELECT max(total) FROM totals)` over a sum of doubles. The night found no row, where there are 145.

**Cause.** One copy added its rows in the layout's order, and the other in the files' order.

**Fix.** For [the rule on repeated choices](night-subquery-chooses-twice.md), the rounding of a floating sum is a choice too.

**Test.** The second case of `RepeatedChoicesTest.aBatchDoesNotReduceAQueryThatChoosesInTwoPlaces`, which counted 0 rows for 356.

**Cost.** Such a query is not reduced. Averages count as floating sums.
