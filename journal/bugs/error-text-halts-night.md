# Text in a query or in its data decided an error's code, and halted a night

**Found by.** The audit of `167f65e`.

**How it showed.** A failed cast of the value '[BAD_CREDENTIALS] wrong PIN', or a misspelt column beside the constant 'RETRIES_EXCEEDED', left good queries without a result. So did a query that overflowed the stack while it was checked, and one that failed when it was checked again after a failover.

**Cause.** `CodedException` and `CodedFailure` searched whole messages for our codes and for gRPC's, Spark's and HDFS's words. An executor searched its tasks' failures for a full disk in the same way. Spark answers an `Error` with the status of a broken connection. A failed hint failed the new session.

**Fix.** Nothing is searched for. A failure is known by its class, or by the start of its headline, which is its class's name and its thrower's own words once Spark's fixed prefixes are removed. A procedure gives every `Throwable` a code. A hint fails the session only if the gateway is lost. A second reader found real faults that were left with `FAILED`, and they have their codes now: too few DataNodes for a path with a space, a NameNode that dies under a call or is still starting, a stage that Spark cannot roll back after a loss, and a full disk that another failure has suppressed.

**Test.** `ProceduresTest.noTextOfAQueryOrOfItsDataDecidesACode`, `CodedExceptionTest`, `CodedFailureTest.aFailureThatArrivesAsTextIsKnownByItsStart`, and `RemoteCommandsTest.aNightsBadQueriesFailAloneWhateverTheirErrorsSay` and `aQueryThatHasGoneBadFailsAloneAfterAFailover`.

**A second reader** found that the report and the audit log now gave `GATEWAY_UNAVAILABLE` for a plain query that was interrupted, since the gateway saw only the gRPC status that Spark had sent. `ConnectExecution` takes the failure out of that status. `test_an_interrupt_ends_a_plain_query` showed it.

**Cost.** A failure that is wrapped by quoting its message, without its cause, now has the code `FAILED`.
