# 93 queries waited for ever for covering queries that nobody ran

**Found by.** A night of 2,000 queries on 32 machines, with a power cut after four moves of shards.

**How it showed.** 1,907 queries ended, and then the cluster was idle. The rest were all the members of five long covering queries. The log showed that no reduction waited for memory, which cleared our first suspect.

**Cause.** A generation follows a covering query that still runs on the one before. If that fails, it reduces the cover itself for the queries that wait there. If none did, it dropped the cover without ending its outcome,
and the next generation, which was following that outcome, never heard. It takes a cover that outlasts two moves, which no local run had.

**Fix.** The outcome always ends. A generation also stays open while it follows a cover, so a cover that outlasts several moves is reduced once. The cause was found by reading, without stacks, and agrees with the stuck queries' start times.

**Test.** `FollowedCoversTest`, which also tries 3,000 random orders of moves, losses and cancellations.

**Cost.** An old generation keeps the shards that have moved until its covering queries end.
