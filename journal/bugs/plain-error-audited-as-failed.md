# The audit log gave a plain query's error in the data as FAILED

**Found by.** A developer or a second reader, while nearby bugs were being fixed. Which of them was not recorded.

**How it showed.** A division by zero was logged as `BAD_SQL` under `CALL run`, and as `FAILED` in a plain query.

**Cause.** Spark Connect keeps only the status that it sent, and the gateway took just the class and the message from that. An error in the data is known by its condition.

**Fix.** `ConnectExecution` also takes the condition, and whether the class is one of analysis.

**Test.** `test_audit.py`.

**Cost.** None.
