# The gateway never freed a night

**Found by.** An independent tester, who ran night after night in a small heap.

**How it showed.** The gateway kept about 200 MB of each night of 2,000 queries. The twelfth lost its gateway, with no fault.

**Causes.** The first three were found by reading, and the last in a heap dump after the others were mended.

| Root | Kept | Now |
|---|---|---|
| `QueryStatsRegistry.recent` and `LayoutCache.batches`, weak maps by session whose values led back to the session | Every night's session, and the plans of all its queries. Analysts' sessions too | The session holds both, as `SessionLocal`s |
| The last 1,000 reports, through each query's lease and those who waited to hear that it was a runaway | The night's dispatcher, log and texts | A closed lease cancels that future |
| `CheckedQueries` | The plans that were never run, for an hour | The night's engine drops them when it is closed |
| Threads of Spark's pools, and two of the store's, which inherit the session of the query that starts them | One session each, with its last 16 reports: 6 of 6 nights | The engine clears the session's values. The empty session stays while the thread lives |

**Options.** Removing a night's entries from the weak maps would have left analysts' sessions, whose end nobody tells us, and a straggling thread could put an entry back. Weak values would lose the latest report at any collection.
Spark has no place in a session for an extension's state, and a listener would be held by the bus. But it makes a session's columnar rules once, so one that does nothing holds the values.

**Measured.** Six nights of 150 queries on three machines, with the first three mended: 134, 139, 157, 159, 154 and 163 MB were live. The dump had no night's engine, runner or batch.
Of what it had, 50 MB were entries of `QueryOwner.byQuery` whose keys were already dead. A `WeakHashMap` drops those at its next use, so they do not add up.
With all four mended, five nights of 500 queries left 242, 233, 242, 236 and 258 MB.

**Test.** `NightProceduresTest.aNightThatHasEndedIsFreed` and `ReducedQueriesTest.aSessionIsNotKeptAliveByItsOwnQueries`.
