# `SmallExecutorsTest` got no executors if it ran after `SteadyMasterTest`

**Found by.** The project's own tests.

**How it showed.** Its first query waited without end. The application had asked for 1,024 MB for each executor, and the workers had 512.

**Cause.** `SteadyMasterTest` made Spark's default resource profile, which is kept for the whole process until a context stops.

**Fix.** That test clears it.

**Test.** The two classes, in that order in one JVM.

**Cost.** None.
