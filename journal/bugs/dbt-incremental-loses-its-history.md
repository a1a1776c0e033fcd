# Each dbt run replaced an incremental model if its schema named the catalog

**Found by.** An independent tester.

**How it showed.** With `schema: hypercube.public`, or a schema in backticks, three successful runs left only the third's rows.

**Cause.** `SHOW TABLE EXTENDED` answered with the bare name of the schema, as Spark does. dbt files each table under that name, found none under its own spelling, and sent `create or replace table`.

**Fix.** The answer spells the schema as the statement did.

**Test.** `test_dbt_history.py`, `test_an_incremental_model_keeps_its_rows`.

**Cost.** None.
