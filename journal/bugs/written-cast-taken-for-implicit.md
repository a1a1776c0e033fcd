# A written cast was taken for an implicit one

**Found by.** An independent tester.

**How it showed.** A night copied the result of `d = x` to `d = CAST(x AS DECIMAL(38, 0))`. Within one query, HAVING and windows computed only one of the two, and a cast among the grouping keys made a comparison inside an aggregate inexact.

**Cause.** Since [comparisons are exact](common-type-drops-digits.md), the two differ in meaning, but only a tag tells them apart. Neither Spark's equality nor `PlanDigest` reads tags.

**Fix.** `PlanDigest` hashes whether a cast was written. During analysis, `CoercedOperand` wraps the operands that `KeepDigitsOfDecimals` will mend, so that Spark sees two different expressions.
Grouping keys and the arguments of aggregates are mended without regard to other keys.

**Test.** `PlanDigestTest.whateverCanChangeAResultOrAnErrorMakesADifference` and `TextAndDecimalsTest.aWrittenCastElsewhereChangesNothing`.

**Cost.** One more analyser rule visits the expressions that have casts; no time was measured. A query or DataFrame with a written cast has a new digest.
