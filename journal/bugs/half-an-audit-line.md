# Half a line of the audit log spoilt the next

**Found by** an independent tester.

**How it showed.** A write that failed left part of its line, and the next record would have been glued to it.

**Cause.** Every write took the last one to have ended.

**Fix.** The first write, and each after a failed one, begins a new line if the file ends within one.

**Test.** `AuditLogTest.halfALineDoesNotSpoilTheNext`.

**Cost.** A look at the file's end before those writes.
