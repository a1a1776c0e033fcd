# A verdict on the known wrong answers in SQL

At `5fadf869` the project's records showed these wrong answers, which no reproduction covered. "Listed" means that the [known issues](../../README.md#known-issues) have it, with a marked test.

| Name | Verdict | Why |
|---|---|---|
| since-repeats-or-misses | Fixed, but for rows whose key is assigned too, which is listed as `since-confuses-updated-rows` | [Updated and replaced tables are compared with the earlier version](../bugs/since-repeats-or-misses.md). A `DELETE` or a rollback [still makes nothing new](../decisions/since.md#updates-and-reloads), by choice |
| numerals-ordered-as-text | Fixed | [Each form is refused where it would be wrong](../bugs/numerals-ordered-as-text.md) |
| long-frame-of-doubles | Fixed | [Such a frame is exact](../bugs/long-frame-of-doubles.md), and so differs from Spark's only by Spark's own errors |
| with-chooses-twice | Seven more forms are fixed. The rest is listed as `guarded-choice-made-twice` and `temporary-view-draws-anew` | [Sharing a step that may fail broke valid queries](../bugs/with-chooses-twice.md#what-is-left) |
| rdd-split-left-as-in-spark | Fixed for a query without a join. The rest is a limit of Spark's, which the guarantees name | [No extension sees a program's own shuffle](../bugs/rdd-random-split-overlaps.md#above-a-shuffle-or-a-reduced-scan) |
| sparks-other-wrong-answers | One more is fixed. The survey is still open | [A `MERGE` into an Iceberg table multiplied rows](../bugs/merge-by-source-multiplies-rows.md). See below |

## Later releases of Spark

Spark's history was again not at hand. Five searches of its pull requests, for wrong results in SQL, the scheduler and Connect, gave mostly fixes that are older than 4.1, and two for a cache in Arrow's format, which 4.1 lacks. That is no survey of the core or of Connect.

One lead was not tried. SPARK-55064 says that a shuffle whose checksum differs in a second attempt rolls back only the running jobs, and not a finished subquery that has read the first attempt.
`ChecksumUnrepeatableShuffles` relies on that rollback, but only once both stored copies of the shuffle's input are lost.

## Queries that the exact casts refuse

| Name | Verdict | Why |
|---|---|---|
| quotient-leaves-few-whole-digits | Listed; nothing was built | A column has one type. Room for the large amount would take places from every such quotient, and so change answers that are given today |
| exact-casts-refuse | Listed; nothing was built | The same trade, or a check in every row. That `SET amount = amount / 3` fails is [a decision](../bugs/implicit-casts-lose-digits.md#the-fix), which the manual has |
