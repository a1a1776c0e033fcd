# In a night, a subquery that Spark had copied made its arbitrary choice twice

**Found by.** The audit of `167f65e`.

**How it showed.** An audit filtered a union by `id IN (SELECT max_by(id, amount) ... GROUP BY day)`, through ties. The night gave 200 ids where every choice gives 100.

**Cause.** Spark copies the subquery into each branch, and counts on reusing one exchange. A reduction gives each scan rows of its own, so nothing was reused.

**Fix.** A query that may make one choice in two places is not reduced, and nor are its subqueries or its blocks' inputs. The optimiser prunes and filters each
copy differently, so `RepeatedChoices` does not look for equal plans. Two steps count as copies if they have the same order-dependent function or the same LIMIT, read a common
table, and lie in different branches. What is stored once counts once, so stages and stored subqueries are still reduced. The reduction's own sharing of equal LIMITs is deleted.

**Test.** `RepeatedChoicesTest.aBatchDoesNotReduceAQueryThatChoosesInTwoPlaces`.

**Cost.** Such a query runs at the speed of `--no-reduce`, and its block says why. So does one whose two steps only look like copies, such as two different averages over one table in different branches.
Of 200 queries of `bench/layered.py` (seed 1), 18 are no longer reduced, 16 of them for a `row_number()` that several hops read. Of 200 of `bench/varied.py`, none is affected.
[The layered night's times](../measurements/cost-of-the-fixes.md) show what this and the other fixes cost together.
