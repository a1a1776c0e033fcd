# The tables of copied sides were in no account

**Found by.** A developer, [by reading](pages-take-more-than-counted.md).

**Cause.** The table of a join's copied side was reserved only while it was made, and in an embedded engine not even then. It could take 4% of the heap until its query ended, and 48 queries may each have several.

**Fix.** The table is a block in Spark's memory pool, of its real size. A task locks it while it probes. Between tasks Spark may evict it, and the next task makes it again. If the pool has no room, each task joins by itself and spills.

| Option, judged by reading | Why not |
|---|---|
| An account of its own beside Spark's pool | The accounts already added up to more than the heap |
| A reservation in the pool until the query ends | Nothing could take it back from a query that waits for cores, and Spark's own sorts would fail |

**Test.** `CopiedTablesTest`.

**Cost.** Tables now push stored stages out to disk sooner.

**What remains.** Reductions, covering queries and plans still have accounts of their own beside the pool.
