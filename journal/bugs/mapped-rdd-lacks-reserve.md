# A join's RDD had no reserve after a typed `map`

**Found by.** A tester who read the fix that gives a reserve to a join that is read as an RDD.

**How it showed.** `join.map(..).javaRDD().coalesce(1)` failed with `SLACK_EXHAUSTED` when one executor was lost, two times of two.

**Cause.** Such a plan was known by the step at its top that makes objects, and Spark's optimiser removes that step after a function has made them.

**Fix.** Any plan that ends in objects is taken to be read as an RDD.

**Test.** `ChangingExecutorsTest.soCanOneThatAFunctionHasMapped`.

**Cost.** On a cluster, the estimate of such a join is a third higher.
