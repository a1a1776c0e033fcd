# A stock client's query that a fault had failed did not begin with its code

**Found by.** An independent tester, five times in a record of clients under faults.

**How it showed.** PySpark raised "[SPARK_JOB_CANCELLED] ... [GATEWAY_UNAVAILABLE]", "Job aborted ... [SLACK_EXHAUSTED]", or "Job aborted ... Master removed our application". A program could not tell by the first word that it should try again.

**Cause.** The gateway worked out a code only for clients that ask for one.

**Fix.** `ErrorCodeInterceptor` also gives a stock client the code of lost workers, and of a passing refusal that Spark has wrapped. Every other error stays Spark's own, since clients act on some of them, such as a lost session's.

**Test.** `test_restarts.py`, for lost workers.

**Cost.** Such an error is no longer of Spark's own class, and has no stack of the server's.
