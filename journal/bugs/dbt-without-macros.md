# A dbt project without our macros still lost data

**Found by.** An independent tester's scripts, which went on failing after [the first fix](dbt-spark-alters-and-drops.md).

**How it showed.** Without the macros, `dbt seed` saved other account numbers, and a failed full refresh left no table. With them, a failed run still left none unless the model's format was `iceberg`.

**Cause.** We had argued that a gateway gets only valid statements, and so can do nothing. It cannot mend them, but it can refuse them: dbt names itself and its node in a comment.

**Fix.** `DbtGuard` refuses a seed's changes and a model's `DROP TABLE`, unless the session has the view that the macros make. All else works without them, as before.
The macros now build every table as an Iceberg table, which dbt replaces in one statement.

We did not answer the drop with success and carry it out with the next `CREATE`. A hook's drop looks the same, and would never happen.

**Test.** In `test_dbt_history.py`, `test_without_the_macros_a_seed_and_a_drop_are_refused` and `test_a_table_outlasts_a_failed_run_whatever_its_format`.

**Cost.** Without the macros, sound seeds and a hook's drop are refused too.

**Limits.** A project that has replaced or removed dbt's `query-comment` sends what any other client may send. Without the macros ANSI mode stays off, as dbt-spark asks.
