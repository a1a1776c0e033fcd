# A pass that met an error in a key fetched its input again and again, in no count

**Found by.** The audit of 167f65e. Its reproduction still failed after [the first fix](traffic-not-counted.md).

**How it showed.** A cast in a key failed on a grouped input. The kernel counted 79 MB between the executors, and the query reported 37 MB.

**Cause.** Spark tried each failed task up to eight times. An attempt on another executor fetched the stored split from the one that had it, and Spark's metrics do not tell that from a local read.

**Fix.** An error in a key or a filter is now the task's result, so nothing is tried again. The block leaves its join to Spark, as before. The kernel now counts 30 MB, and the query reports 32 MB.

**Test.** `ChangingExecutorsTest.aPassIsNotTriedAgainAfterAnErrorInAKey`.

**Cost.** The pass reads its other splits to the end before the block falls back. A user's function in a key that fails only now and then has its join left to Spark, where a second attempt might have got through.
