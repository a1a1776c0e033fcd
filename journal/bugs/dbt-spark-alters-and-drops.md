# dbt-spark altered seeds, dropped a model before a refresh, and turned ANSI mode off

**Found by.** An independent tester.

**How it showed.** `dbt seed` saved 4111111111111111111 as ...168, a blank as 'None', and `\n` as a line break. A full refresh that failed left no table. A bad cast was saved as NULL.

**Cause.** All three are dbt-spark's own. Its `session` method pastes numbers as floats and text without escapes. Its incremental materialization spares only Delta tables the drop. It sends `spark.sql.ansi.enabled=false` before every statement.

**Fix.** The documented set-up now has a file of macros, `packages/dbt/hypercube.sql`. A seed is one `create or replace table` with escaped text. A full refresh is built as a table is.
The settings that dbt-spark sends get ANSI mode back before the first statement. At first that was done when dbt listed its tables, which `run-operation` does not do.

A hook with `SET` cannot do that, since the next statement undoes it. Nor can the gateway mend a project that lacks the macros: it gets a valid `DROP TABLE`, and `cast(4.111111111111111e+18 as bigint)`, whose digits are gone. It [refuses them](dbt-without-macros.md).

**Test.** `test_dbt_history.py`.

**Cost.** A seed must fit into one statement. The macro for ANSI mode reaches into dbt's configuration, so the test pins dbt's version.
