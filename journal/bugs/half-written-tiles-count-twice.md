# A join that only had to wait was refused with `DISK_FULL`

**Found by.** The developers of the work that was set aside.

**How it showed.** A simulation in the work that was [set aside](../decisions/set-aside.md) found it, and this tree kept its accounts in the same way.

**Cause.** Tiles that another round was still writing counted twice: the disk no longer had them free, and the round's reservation still had them as unwritten.
Only the reservation was expected to come back.

**Fix.** Until a round has mapped, all that it was granted is taken to be possibly on the disks, and so to come back when it ends.

**Test.** `ScratchBudgetTest.aRoundWaitsForOneWhoseTilesAreHalfWritten`.

**Cost.** A join that can never fit may wait for the other rounds to finish mapping before it is refused.
