# Checks

How the promises were tested, and what each check found.

- [Making the suite pass every time](a-steady-suite.md)
- [Chance failures](chance-failures.md)
- [The check after the bug round](check-after-the-bug-round.md)
- [The check of changes, stages and shards](check-of-changes-and-shards.md)
- [The check of every feature at once](check-of-every-feature-at-once.md)
- [A record of power losses, backups and drains](check-of-power-losses-and-backups.md)
- [A check of the relays, the confirmed lead, the checksums and the narrow indexes](check-of-relays-and-checksums.md)
- [The check of takeovers](check-of-takeovers.md)
- [Independent checks of the fixes for lost data and wrong answers](check-of-the-bug-fixes.md)
- [The check of the final code](check-of-the-final-code.md)
- [The check of the first fixes after the audit](check-of-the-first-fixes.md)
- [The check of the fourth fixes after the audit](check-of-the-fourth-fixes.md)
- [The check of the last fixes after the audit](check-of-the-last-fixes.md)
- [The check of the second fixes after the audit](check-of-the-second-fixes.md)
- [The check of the third fixes after the audit](check-of-the-third-fixes.md)
- [Other people's tests](conformance.md)
- [An erasure-coded file is synced after all](erasure-coded-files.md)
- [Trying to break the exact casts](exact-casts.md)
- [The faults on a secure cluster](faults-on-a-secure-cluster.md)
- [Checking the promises from outside](faults.md)
- [Fuzzing features against what they stand for](fuzzing-equivalences.md)
- [Ten thousand new seeds on the fixed code](fuzzing-the-fixes.md)
- [Testing the join from outside](fuzzing.md)
- [Trying to get round the security fixes](getting-round-the-guards.md)
- [Looking for wrong answers in facts, seeks and the standing layout](facts-and-the-standing-layout.md)
- [Trying to break feeds, compaction and merged shards](feeds-and-merges.md)
- [Fuzzing what we parse](hostile-bytes.md)
- [Lanes, double losses and crowds](lanes-and-crowds.md)
- [Trying to break the last day's work](last-days-work.md)
- [Three testers on the faster system](record-with-long-faults.md)
- [A verdict on the other known faults](verdicts-on-known-faults.md)
- [The warm-up, damaged copies and paused executors](warm-up-damage-and-pauses.md)
- [The last check](last-check.md)
- [Trying to break named nights, thresholds under `since` and second listings](named-nights-and-thresholds.md)
- [Where the documents promised less than the brief](limits-against-the-brief.md)
- [Trying to break resumed nights, pins, `since` and loads](resumed-nights-and-loads.md)
- [The steps before an acknowledgement, and what makes each durable](steps-before-an-acknowledgement.md)
- [The tree, shuffles in lanes and probes, under faults](the-tree-and-shuffles-in-lanes.md)
- [Does Spark serve added files to a peer that has not logged in?](unauthenticated-streams.md)
- [A check of the new writes, splits and clients](writes-and-clients.md)
- [A check of stored functions, questions about the graph, and sweeps](functions-graphs-and-sweeps.md)
- [Older stores, the older tutorial, and the reproductions](older-stores-and-reproductions.md)
- [A check of vector statements, busy keys, sliding frames and packed folds](pairs-frames-and-folds.md)
- [Faults at the moments of a wide job, and between a change's readings](moments-of-a-wide-job.md)
- [Trying to break saved shards](saved-shards.md)
- [A check of lookups in the shards, eager counts and quorums by all keys](lookups-counts-and-quorums.md)
- [A check of unions' copies, waiting queries and the DB-API driver](unions-waiting-queries-and-the-driver.md)
- [Three testers at `5fadf869`, and a new tester for each group of fixes](three-testers-and-their-fixes.md)
- [Striking the spare shards](striking-the-spares.md)
- [A verdict on each known way to lose data](verdicts-on-known-losses.md)
- [A verdict on the known wrong answers in SQL](verdicts-on-known-wrong-answers.md)
- [A second reading of changed tests](second-reading-of-changed-tests.md)
