# A machine that was lost twice could exhaust the retry budget

**Found by.** The developers of the work that was set aside.

**How it showed.** It showed in 2 of 20,000 simulated rounds. A single cell failed whenever its second fetch went to the machine that had come back,
and that was lost again.

**Cause.** The executor that came back was given a cell that the budget covered. The other tasks then finished, and its task, which could no longer
move, had to take all that was left.

**Fix.** An executor that comes after a loss begins only if the budget would cover its loss with every cell that still waits. A single cell's second
fetch goes to an executor that was there at the estimate, while one of those lives.

**Test.** `OneLostMachineTest` has one of the rounds, and none of 70,000 others failed. `ChangingExecutorsTest` has the single cell.

**Cost.** On a small cluster, a machine that comes back helps less with the joins that saw it go.
