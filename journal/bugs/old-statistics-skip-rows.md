# A flipped bit in the statistics of a file without checksums lost rows

**Found by.** A reader of [the fix that added checksums](damaged-footer-invents-rows.md).

**How it showed.** In a local store from an earlier build, one bit changed a row group's greatest value from 999 to 487. A filter for 500 and more then found no row, and the answer was marked complete.

**Cause.** The scan skipped files and row groups by statistics that nothing verified.

**Fix.** A table with any file that has no checksums is scanned without skipping. We then flipped 5,910 single bits, one at a time, in the footer and the page headers of a file with five types of column.
Each gave the right answer or a failure. Before the fix, one of 1,120 had given a wrong answer.

That trial did not reach every bit. A tester who read the fix flipped the sign of a row group's size, so that its middle lay in no task's range, and a third of the rows were missing.
`FooterCheck` now reads the footer with each row group's range, as a task does, and must find exactly that group.

Damage that leaves the footer well formed and consistent still goes unnoticed, as when both of its notes of a timestamp's unit change. Nothing recorded what those bytes were, and checksums that were
made now would vouch for whatever is there. So that stays the known issue old-files-lack-checksums, until the table is loaded again.

**Test.** `DamagedStoreTest.damagedStatisticsOfAFileWithoutChecksumsLoseNoRows` and `aRowGroupThatNoTaskWouldRead`.

**Cost.** A filtered scan of such a table reads all of it, and the driver reads a footer once more for each row group. Neither was timed. Planning a filter on a local store looks for each file's checksums once more.
