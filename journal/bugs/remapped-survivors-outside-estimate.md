# After a loss, mappers fetched survivors outside the estimate

**Found by.** `faults/layouts`, in a run of the suite on a crowded machine. It had passed in earlier runs with the same seed.

**How it showed.** A reduced triangle on four executors moved 1.53 times its estimate in all. The answer was right.

**Cause.** The lost executor had joined 7 of the 16 cells, so the round itself came to 1.44 times. Its splits were then mapped again by tasks on executors that did not own the rebuilt shards.
They fetched 78,046 survivors, which were counted as `other_rows` and were in no estimate.

| Option | Outcome |
|---|---|
| Map again on each shard's new owner | No row would move. But Spark places the tasks before the layout is mended. Not built |
| Take one executor's survivors out of the retry budget | Built first. A second reader saw that it lowers what one executor may hold, on which the survival of one loss rests. It also took the mean share, 76,075, which was too little |
| Add them to the estimate, and leave the round's limit alone | Chosen. It allows for 1.5 times the mean share |

**Test.** `ShuffleAccountingTest` has the arithmetic. No test forces the placement that showed the bug.

**Cost.** A reduced grid on a cluster has a higher estimate: by 9% for that triangle, and by 0.4% at most on 250 machines.

**What stays.** A block's estimate is never over 4/3 of its planned rows. One that is there already, as on two executors or with one dominant cell, gets no more reserve. That was the known issue remapped-survivors-pass-full-reserve, and [is mended](looked-up-rows-pass-estimate.md).
