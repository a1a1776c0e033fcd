# A barrier stage cannot read a join's RDD

**Found by.** An independent tester.

**How it showed.** `joined.rdd.barrier().mapPartitions(f)` fails with `BarrierJobUnsupportedRDDChainException`.

**Cause.** Spark wants every RDD of a barrier stage to have the same number of partitions. `JoinRdd` has a narrow dependency on its scan, which has another number, so that a task can map a lost split again.

**Still open.** Hiding that dependency would not suffice, going by the code: a join's task may decline and start elsewhere, and that would restart a whole barrier stage. No fix was built.

**Test.** `ActionsTest.aBarrierStageReadsAJoinsRdd` is expected to fail.

**Cost.** None, since nothing has changed.
