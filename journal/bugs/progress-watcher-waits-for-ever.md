# A command could wait for ever after its query had ended

**Found by.** The audit of `167f65e`.

**How it showed.** It was found by reading. A gateway remembers only its last 1,000 queries, and calls an earlier one unknown.

**Cause.** `ProgressWatcher` polled until the gateway called the query complete or failed, and the command waited for that.

**Fix.** The first look that begins after the work has ended is the last.

**Test.** `FailoverTest.followingEndsWithTheWorkAlthoughTheGatewayDoesNotKnowIt`, which timed out without the fix.

**Cost.** None.
