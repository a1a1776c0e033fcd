# Survivors that could never be fetched were computed again without end

**Found by.** The audit of `167f65e`.

**How it showed.** An audit ran a night whose filter picked the few wide rows of a table. Each fetch ran out of heap, and the
query never ended.

**Cause.** A failed fetch counts as a lost layout. `SurvivorService` applied its limit on losses only when the next reduction had
failed too, and here each succeeded.

**Fix.** The limit applies to every loss, so the ninth fails the query with `WORKERS_LOST`. The cell was still sized by the average
row, which was [mended later](wide-survivors.md).

**Test.** `RepeatedLossesTest.survivorsThatCanNeverBeReadFailTheirQuery`.

**Cost.** A query whose layout is really lost nine times now fails, and a night runs it again. [That has since become three times.](layout-outside-estimate.md)
