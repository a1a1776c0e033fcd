# With a full disk, `expire` and `add_user` were refused and took effect

**Found by.** A tester of the operator's tools.

**How it showed.** A gateway could not write its audit log. `expire` expired versions, and `add_user` made an operator or ended a user's token without showing the new one. Each answered `DISK_FULL`, which means that nothing has happened, and none was in the log.

**Cause.** The line was written after the act, and a failure to write it failed the call.

**Fix.** Adding a user, changing limits, expiring and copying a result each write a `started` line first, and are refused with `GATEWAY_UNAVAILABLE` if they cannot. The line after the act no longer fails it.
A revocation goes ahead regardless, and is then named only in the gateway's own log.

**Test.** `test_audit.py`, `test_an_act_that_cannot_be_logged_does_not_happen`.

**Cost.** The audit log has one more line for each such act.
