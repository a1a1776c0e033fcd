# A lost executor mixed two attempts at one group's list or choice

**Found by.** A tester of the core, who read the fix for [rows shuffled by a random value](random-shuffle-loses-rows.md), and killed one executor.

**How it showed.** Each account's payments were gathered by `collect_list`, cut into pages and shuffled. Of 240,000 ids, 221,282 came out, some of them twice,
with exit code 0. An `any_value` that was joined to its account's payments had two values for one account.

**Cause.** A shuffle was guarded only if its key came from such an aggregate. But `explode`, a join or a window hands one group's value to several reducers by
other keys, and those that had finished kept the first attempt's value. From reading, the `LIMIT` that Spark pushes below an outer join's shuffle was not guarded either.

**Fix.** The tracing of columns is deleted. `ChecksumUnrepeatableShuffles` guards every shuffle above the final step of such an aggregate, or above a task's `LIMIT`.
Only a sort of the groups by their own keys, and the gathering of a `LIMIT` into one task, go without.

A tester who read that fix lost rows in two more ways: with the lists in a cached view, and with names that were grouped under a collation and then shuffled by their spelling.
Both are guarded now, and so is a user's function over each group, such as `applyInPandas`, which gets its rows in a shuffle's order too.

**Test.** `ArbitraryChoicesTest.soDoThoseOfAListThatIsDealtOutByItsPositions` had 184,635 ids of 200,000 without the fix.
`SparkFixesTest.onlyShufflesThatMayComeOutOtherwiseHaveChecksums` and the two tests after it have the other shapes.

**Cost.** On a cluster, more shuffles have their input written to two disks, such as that of a second grouping above a sum of doubles. That was not timed.
If both copies are lost after some reducers have given their results, such a query may now fail with `WORKERS_LOST`.
