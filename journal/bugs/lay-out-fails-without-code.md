# One lost executor failed `CALL lay_out()`, and without its code

**Found by.** An independent record of the promises, in which P24 broke.

**How it showed.** The call ended with `FAILED`, although the same call then succeeded.

**Cause.** A query starts a broken building again, but the follower handed the failure to whoever waited. `CodedFailure` did not know its type.

**Fix.** A broken building is `WORKERS_LOST`, and the call starts again by the policy of [our clients](two-losses-fail-a-query.md).

**Test.** `CodedFailureTest.aBuildingThatLostAnExecutorSaysSo` for the code. No test kills an executor under this call.

**Cost.** None.
