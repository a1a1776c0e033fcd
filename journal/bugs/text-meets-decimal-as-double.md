# A quoted account number matched its neighbours

**Found by** the author of [the fix for parameters](parameter-meets-number-as-double.md), who looked for the same mistake elsewhere.

**How it showed.** Over a DECIMAL(20, 0), `acct = '12345678901234567891'` held for the accounts beside it too. So did PySpark's string arguments, and a join of that column with a text.

**Cause.** Spark's coercion casts both sides to DOUBLE. Without ANSI mode it casts a text to a decimal that has no places, as to an integer, which is left as it is.

**Fix.** `CompareTextExactly` adds a comparison between decimals, which settles the doubles' ties. No type changes, and a join keeps its key. It costs a second cast of each text.

[A later fix](common-type-drops-digits.md) replaced that rule, and covers set operations, `coalesce` and `IN` subqueries too.

**Test.** `TextAndDecimalsTest`.
