# With spare shards, a stage that was kept in place was exchanged after all

**Found by.** An independent tester, who [struck the spares](../checks/striking-the-spares.md) with a build that moved shards at random.

**How it showed.** A query moved 23,999 rows outside the cube, where it moved 12,000 without spares. The answer was right, and the rows were within its bound.

**Cause.** A stage that is kept in place and its query's own survivors are two reductions. They could end with different holders for a shard, and Spark then exchanged one side of their join.

**Fix.** `QueryPlacements` has a query's reductions of one layout end with the same holders.

**Test.** None fails without it, and the tester's runs came before it. A later tester's 2,964 answers with spares were right, but did not count these rows.

**Cost.** Not measured.
