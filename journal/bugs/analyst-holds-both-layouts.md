# Two queries of one analyst could hold both layouts, so that the night ran unreduced

**Found by.** The audit of `167f65e`, among the limits and failures that the project's own records admitted.

**How it showed.** An analyst started two batches with an endless query each. The operator's night then reported that other batches were using the memory for layouts.

**Cause.** A gateway has places for two layouts, and took none from a running query, whoever had sent it.

**Fix.** An operator's batch has priority. It displaces a layout that only others use, and its own keeps its place for a minute after its last query. The
queries on a displaced layout go on, and it is freed when they end. Until then analysts get no new layout, which bounds how many there are. They keep their reductions otherwise.

**Test.** `test_crowd.py`.

**Cost.** There may be more than two layouts for a while. The heap's share for layouts is the same, so more of the night's may go to mapped files.
