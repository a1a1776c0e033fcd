# A load into a restored store could not be read

**Found by.** An independent tester of the operator's tools.

**How it showed.** A restored local store lost its newest manifest, and the operator gave that version up. The next load was acknowledged, and its manifest was then called damaged.

**Cause.** `restore` leaves a `.crc` beside each manifest. The lost manifest's stayed, and was held against the new one.

**Fix.** Publishing removes such a file. A manifest's own checksum also outranks it, so a store that is in this state opens.

**Test.** `BackupTest.aRestoredVersionMayBeGivenUpAndItsNumberUsedAgain`.

**Cost.** None.
