# A join over EXCEPT ALL was told a bound of 10^15

**Found by.** A tester who read the fix for the first estimate.

**How it showed.** A join of a table with the result of an `EXCEPT ALL` moved 50,000 rows, and was told at most 10^15.

**Cause.** Spark ends `EXCEPT ALL` and `INTERSECT ALL` with a generator that repeats rows, and `OutputBound` took it to give any number.

**Fix.** It gives at most the rows that were grouped below it.

**Test.** `FirstEstimateTest.aBoundIsNeverPassedAndGoesByTheData`.

**Cost.** Those inputs are counted, as any others are.
