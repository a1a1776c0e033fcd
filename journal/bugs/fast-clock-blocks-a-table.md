# A dead NameNode's fast clock held up changes to a table

**Found by.** An independent tester.

**How it showed.** The leading NameNode's clock was 180 s fast, and its machine was killed while statements queued for a table. Changes to that table then waited 196 s and not 16.

**Cause.** The dead gateway's leases had that clock's times, which the new NameNode had yet to reach.

**Fix.** Whoever finds a lease more than five seconds in the future stamps it again, so it lapses one term later.

**Test.** `LeasesTest.aLeaseFromTheFutureLastsOneTermFromNow`.

**Limits.** If the new NameNode's clock is ahead by more than a lease, live loads are taken for dead. They fail, and nothing is lost.
