# The planning limit did not see our own rules

**Found by.** An independent tester, by reading.

**Cause.** `PlanningLimit` counts and stops a thread only in code that it knows by its package. Two of those packages had been renamed, and no test named them.

**Fix.** It knows `logical` and `planner.rules`. Code in the packages of features, such as `fixes` and `since`, counts only where Spark's trees or rules have called it, since those packages also commit files.

**Test.** `EndlessRuleTest`, which lies in the rules' package and so moves with them.

**Cost.** None.
