# A BETWEEN over the outer row made an outer join an inner one

**Found by.** An independent tester.

**How it showed.** In a correlated subquery or a sweep, `LEFT JOIN r ON ... AND r.amount - a.cap BETWEEN 0 AND 100` lost its unmatched rows. A sweep gave 38 rows for 600.
So did `nullif`. With a FULL or ANTI join, or in a union, the query failed with "Unable to rewrite domain join".
An EXISTS with a key and such a BETWEEN paired every row with every outer value, and did not end within 60 s for 400,000 rows.

**Cause.** Spark computes the shared operand of a BETWEEN or a `nullif` in a projection below the condition. It does so after it has checked where the outer row is read.
That projection reads the outer row, so decorrelation joins the rows to all outer values. It then tests that join above the outer join, where a padded row fails, and tests the key only after the pairs are made.

**Fix.** `WriteOutCorrelatedOperands` replaces such a call in a filter or a join's condition by what it stands for, before our other rules for subqueries. An operand that does not read the outer row is still computed once.
So is a random one, which Spark allows only in a filter. Spark's `alwaysInlineCommonExpr` would have drawn it twice.

**Test.** `CorrelatedOperandsTest`.

**Cost.** The operand is computed for each comparison, as if they were written out.
