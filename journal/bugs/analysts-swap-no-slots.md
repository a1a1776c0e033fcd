# Two analysts' tasks declined each other's slots for eight minutes

**Found by.** `faults/run mending --seed 1 --machines 4 --cores 1`, in a night that began after the last fault.

**How it showed.** Twelve grids made 100,000 attempts and no progress. Half of them were only ever started on two executors, and half on the other two.

**Cause.** Each grid already had rows on its two executors, and declined them in the hope of a third. A stage that declines is held back, but fair sharing gives a free slot to whoever runs fewest tasks, which is the one who has just left it.
With several such stages, another of the same pool always took the slot. We first suspected locality and timing, and neither could explain a split of 10,000 to 0.

**Fix.** From its eighth attempt on, a declined task's stage goes first for the next free slot, whoever owns it. Holding its whole pool back would also do, but all scheduled queries are in one pool.

**Test.** `DecliningPoolsTest`, which timed out before.

**Cost.** Such a task may take one slot out of turn.
