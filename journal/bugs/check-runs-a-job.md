# A night's check ran a job that nothing could stop

**Found by.** A tester who read the fix for wide rows that were copied.

**How it showed.** `CALL check(..., expect => true)` did not return for a query with a slow regular expression in a lookup table, and kept a core busy.

**Cause.** Announcing a query optimises it, and the optimiser had begun to measure small inputs by a job. A check is not admitted, so that job had no
limit, no timeout and no place among `queries()`, and did not wait for workers within bounds.

**Fix.** `Hypercube.expect` optimises a copy of the plan, and takes every input that would be measured for small. The query measures when it runs.

**Test.** `GuessedSizesTest.announcingAQueryReadsNoRow`.

**Cost.** A join that is announced as staying in place may turn out to need a grid. It is then reduced only if other queries have had its tables laid out.
