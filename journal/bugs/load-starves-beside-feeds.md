# A load of several tables never landed beside feeds of other tables

**Found by.** An independent tester.

**How it showed.** A load of three tables, which took a second alone, ended only once four feeds of other tables had stopped.

**Cause.** A writer that loses the race for a number writes its tables' metadata again, since that records the number. So the widest writer was always the slowest, and always lost. Turns were only for tables.

**Fix.** The writers of one process publish in the order of their arrival (`PublishQueue`). One that loses twice, to another process or because it held the queue for over ten seconds, claims a turn for the next number, which all writers heed.
Neither decides what is published: that is still the rename.

**Test.** `RacingWritersTest`. Without the fix the slow writer lost all 12 races, and eight writers needed 35 attempts.

**Cost.** Two more listings of `leases` for each version. A feed waits while a wide load writes its metadata, and for 15 s if the holder of the turn dies.
