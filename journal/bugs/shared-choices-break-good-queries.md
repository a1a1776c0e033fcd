# Computing a choice over a join once made good queries fail, or left them to Spark

**Found by.** A second reader, who tried to break an earlier fix.

**How it showed.** A second reader tried [that fix](sample-of-a-join-read-twice.md), and found four faults.

1. Five of 200 queries of `bench/layered.py` failed with `PLAN_VALIDATION_FAILED_RULE_IN_BATCH`.
2. A `WHERE` above the join of two readers did not reach the shared step, and nor did readers' different filters on keys and values. All its groups were joined.
3. An overflow, a narrowing cast or a bad date was raised in a group that no reader wanted. So was the division in `WHERE 6 / value > 0 AND day > 0`.
4. Any division in a shared grouping left its joins to Spark, with no estimate, even where no reader had a filter.

**Cause.** Spark pushes filters into a WITH in two passes, and mixes up its columns if it has removed an alias in between. It pushes nothing through the operator that holds the WITH, which
was put as low as it could be. The guards were a list of four kinds of error, and took no account of the readers.

**Fix.** A barrier keeps Spark from pushing into the WITH, and `MaterializeCopiedSubplans` pushes a filter for each column that every reader restricts. `LiftSharedChoices` lifts the WITH once the cache
has been consulted. `ReadersGuards` has Spark's optimiser say what each reader wants, and takes whatever it does not know to be able to fail. The joins are left to Spark only if the stored step
would compute something that can fail for groups for which no reader would.

**Test.** In `RepeatedChoicesTest`: `readersWithFiltersGetTheirOwnColumns`, `onlyTheGroupsThatSomeReaderWantsAreJoined`, `andSoItIsWhateverTheError` and `butNotIfSparkWouldComputeTheSame`.

**Cost.** Such a query is optimised once more. A filter with a subquery, or on several columns, does not thin what is stored. Of 200 queries each of `bench/layered.py` and `bench/varied.py`, none is left to Spark.
Where the joins are left to Spark, two copies of a floating sum agree only as often as they do in Spark.
