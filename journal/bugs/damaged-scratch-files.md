# Damage to Spark's own scratch files gave wrong answers

**Found by.** A tester of the core, who damaged the files of one worker of three while queries ran.

**How it showed.** Seven of twelve queries were wrong, with exit code 0. One flipped bit in stored rows changed a sum. A file of stored rows that
was cut in half lost a sixth of the rows, and a short file of one of Spark's shuffles lost some rows or all. Our own tiles and layouts were not affected.

**Cause.** Spark writes stored rows with no checksum. Its shuffles have LZ4's checksums, but every reader takes an early end of file for the end of the
rows. The test showed a third way: Spark's writer for shuffles of up to 200 partitions takes a temporary file that has gone for an empty partition.

**Fix.** Our drivers compress stored rows too. `CheckedLz4Codec` insists on the mark at the end of each stream, for spills as well, and `CheckedShuffles` notices a
file that ends between two partitions. Spark makes a damaged map output again. `DamagedBlocksPlugin` drops damaged stored rows before the next attempt, which then reads the other
copy or computes them. In the tester's case the copy was twice made from the damaged file, so a shuffle's stored input that is damaged on another executor is dropped too.
If damage outlasts every attempt, the code is `WORKERS_LOST`. The writer with the temporary files is not used.

**Test.** `DamagedScratchTest`.

**Cost.** Stored rows that go to disk or to another executor are compressed, and every shuffle of Spark's sorts its rows by partition in memory. Neither was timed alone.
The embedded engine tries a task only once, so there damaged stored rows fail the query. On a user's own Spark, these files are as safe as that Spark's settings make them.
