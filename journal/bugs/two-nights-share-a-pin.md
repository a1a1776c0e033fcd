# A night that ended released the version of another night

**Found by.** An independent tester, by reading.

**How it showed.** In a test, two nights of one user had the same `--out` path, as on two clients. When one was complete, the other no longer held its version, which `expire` could then remove.

**Cause.** A night's pin was named after its path alone.

**Fix.** The name also has the time of the night's first start, which its log keeps for whoever resumes it.

**Test.** `NightProceduresTest.aNightThatEndsLeavesThePinOfAnotherWithTheSamePath`.

**Cost.** If an unfinished night's folder is deleted, the next night in that path no longer releases its pin, which lapses after a day.
