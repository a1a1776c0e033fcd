# A cancelled task kept its core

**Found by.** The audit of `167f65e`.

**How it showed.** A query with a slow regular expression on every core was cancelled, or its user was revoked, and everybody else went on waiting.

**Cause.** Cancellation is a flag that a task looks at between rows, and one row can take for ever.

**Fix.** Spark's own reaper goes by the clock and kills the executor, which would punish a starved task and all its neighbours. `TaskReaper` goes
by the processor time that a thread has had since it was cancelled. After two seconds of that, a thread that is only evaluating an expression is
held still, looked at again, and stopped by an error. It then has no shared state in hand. Any other costs its executor after
`spark.task.reaper.killTimeout`, by default 60 s of processor time. The threads that help a join, run a pass or reduce a query are watched as tasks are.

**Test.** `OthersGoOn` in `cluster_test.py`, which also checks that the executor lives, and `TaskReaperTest`.

**Cost.** Stopping a thread needs Java 17. On a later one only the executor's exit is left.
