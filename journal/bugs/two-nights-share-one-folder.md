# Two nights that began together at one URL read two versions

**Found by.** The audit of `167f65e`.

**How it showed.** Both found the folder empty, and a load came between their pins. Both exited with 0, and `night.json` named one version over the results of two.

**Cause.** Each night wrote its first `night.json` over whatever was there.

**Fix.** The first `night.json` is created only if it is absent, by one atomic step, and is then read back. A night that finds another's goes on with that one's version.

**Test.** `RemoteCommandsTest.nightsThatBeginTogetherAtOneUrlReadOneVersion`.

**Cost.** `save` has a new argument, `if_absent`, and a night makes one more small write at its start.
