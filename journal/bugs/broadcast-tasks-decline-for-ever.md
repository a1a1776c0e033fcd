# A join in place never ended after executors had arrived

**Found by.** The audit of `167f65e`.

**How it showed.** Its tasks were declined and started again without end.

**Cause.** An executor whose copy would pass 1.5 times the estimate declines its tasks. If it held a task's input, Spark offered the task to it again
at once, and so never came to relax the task's locality. The stage was not held back either, since `holdBack` looked for it among the stages that have
a task waiting.

**Fix.** `holdBack` finds the stage by its task, and makes the executors that have a copy as preferred for that task as the one with its input.
`DeclineTimer` bounds the declining, and the query then fails with `SLACK_EXHAUSTED`.

**Test.** `ChangingExecutorsTest.aJoinInPlaceEndsAlthoughExecutorsArrive`.

**Cost.** A task that is redirected reads its input from another machine. `TaskPlacement` touches two more of the private fields of Spark's scheduler.
