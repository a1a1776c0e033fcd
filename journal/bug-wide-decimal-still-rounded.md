# Some values beside a wide decimal are still rounded, and some good queries fail

**Found by.** An independent tester, who tried [the fix for long decimals](bug-common-type-drops-digits.md).

**How it showed.** `HAVING sum(m) = sum(r)` matched a neighbour if `CAST(sum(r) AS DECIMAL(38, 2))` was selected, and a `DELETE` over that subquery took its row. `map(d, 7)['1.4']` found the key 1.
Three kinds of query that Spark answers now fail, as the known issue `keeping-digits-fails-good-queries` lists.

**Cause.** Probably Spark's analyser replaces the implicit cast by the equal written one before our rule sees it. The other causes were not traced.

**Fix.** None has been tried, so there is no cost yet.

**Test.** `TextAndDecimalsTest.neitherDoesAnEqualCastOrAQuoteRoundAFraction` and `keepingDigitsFailsNoGoodQuery`, which are expected to fail.
