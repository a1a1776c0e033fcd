# A reduced query got a bound in place of its exact estimate

**Found by.** `faults/strike-one-core`, in a run of the suite on a crowded machine. It had passed in earlier runs with the same seed.

**How it showed.** A join of three tables outside a night told a bound of 4,646,781 rows, where its one block was known to move 106,450. The answer was right.

**Cause.** The difference is exactly the block's inputs at a grid's most copies, so the block was counted a second time, as it had been written. `ShuffleBound` looks for a plan's reduction only if the plan *may* be reduced.
Outside a batch, that asks whether a layout is ready at this moment. If the layout went between the reduction and the estimate, the answer had become no. We did not find out which event took it in that run.

**Fix.** A plan that has been reduced counts as reducible.

**Test.** `VanishingLayoutTest` has two other batches displace the layout during the survey.

**Cost.** One walk over the plan, for a query that has no layout.
