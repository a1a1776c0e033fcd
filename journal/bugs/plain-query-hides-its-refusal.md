# A plain query's refusal had the wrong code, or was audited as complete

**Found by.** An independent tester.

**How it showed.** Over an analyst's limit on rows, a stock client got `[CANCELLED]`, `[SPARK_JOB_CANCELLED]` or only "Exception thrown in awaitResult". A refused `pivot().columns` was audited as complete.

**Cause.** The refusal stops the query, and the client got whichever error of Spark's that caused first. A query within an analysis request always ended as a success, since Spark catches its exception.

**Fix.** The client is answered with the refusal before the query is stopped. `InlineFailureInterceptor` ends a query within an analysis request as the request ends, whatever the failure.

**Test.** `test_the_limit_on_rows_is_told_as_a_refusal` and `test_a_query_that_fails_while_a_schema_is_found_is_audited_as_failed`, in `test_smuggling.py`.

**Cost.** None measured.
