# One lost executor failed a join that reads other joins

**Found by.** The audit of `167f65e`.

**How it showed.** After one kill, a query failed with `WORKERS_LOST` and said that a split had been lost 17 times.

**Cause.** The lost split was an inner join's output, which only one executor could afford to make again. The inner join declined the task on the
others, and each such task counted as another loss. Nor need the right executor ever have asked for the split, since its own cell may have had those
tiles already.

**Fix.** `TaskRequestHandler` counts a split only when it has been mapped again to the end. A split whose task has ended is taken on by the next task
that Spark starts again, on whichever executor, before that task asks for slices.

**Test.** `RepeatedLossesTest` asks the driver as those tasks would, in the order that failed.

**Cost.** A task that is started again makes one more request to the driver.
