# The guide's daily `expire` was refused

**Found by.** An independent tester who followed the manual.

**How it showed.** `./hypercube query "CALL expire(...)"` exited with 2, "This needs one query". No other command expires, so a store that was kept by the guide grew for ever.

**Cause.** `query` handed whatever was no change, `SHOW` or `DESCRIBE` to a procedure that takes only queries.

**Fix.** It sends a `CALL` as the shell does: once, with a key, and with exit code 4 if the outcome is unknown.

**Test.** `CommandsTest.theGuidesDailyExpiryRuns`.
