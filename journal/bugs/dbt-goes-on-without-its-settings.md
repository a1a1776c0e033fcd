# After a failover, dbt built models without its hooks' settings

**Found by.** An independent tester.

**How it showed.** `on-run-start` set a time zone, and the active gateway was killed during the first model. That model failed. The next succeeded, and held the day before.

**Cause.** dbt-spark asks PySpark for a session before each statement, and gets a new one once the old has ended. A gateway cannot tell it from any other.

**Fix.** [The macros](dbt-spark-alters-and-drops.md) make a temporary view when the run begins, and look for it before and after each model.
With several threads, a model whose session ends between the first look and its statement is saved, but then fails at the second.

**Test.** `test_dbt_history.py`, `test_no_model_is_built_in_another_session_than_the_runs`. It drops the view in place of a failover.

**Cost.** Two to four small statements for each model.
