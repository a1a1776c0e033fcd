# Cells and layouts left Spark no memory

**Found by.** The audit of `167f65e`.

**How it showed.** A night of three joins with a `GROUP BY` exited with 52, and was answered under `--no-reduce`.

**Cause.** Cells could take 75% of the managed memory, and layouts 55%, each without regard to the other.

**Fix.** `SharedBudget` gives both 75% together. A cell's limit is what the layouts have left, so it does not wait for memory that will never come
back.

**Test.** `SmallDriverTest.cellsAndLayoutsLeaveMemoryForSparksOperators`.

**Cost.** Beside a full layout, cells are planned for 20% of the managed memory in place of 34%, and so go out of core sooner.
