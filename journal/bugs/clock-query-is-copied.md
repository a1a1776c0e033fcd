# A query with to_date('yesterday') got a copy of another's result

**Found by.** The audit of `167f65e`.

**How it showed.** Of two such queries in a night, the second was published as a copy of the first.

**Cause.** `PlanDigest` looked for casts of 'now' and its like only among a plan's fields. `to_date` and `to_timestamp` keep their cast in a replacement, which is no field.

**Fix.** It also looks into replacements. A second reader found the same in `to_date(nvl('today', ''))`, whose text Spark does not yet call foldable, so any expression of constants alone now counts.

**Test.** `PlanDigestTest.aQueryThatDependsOnChanceTheClockOrTheUserEqualsNoOther`.

**Cost.** None.
