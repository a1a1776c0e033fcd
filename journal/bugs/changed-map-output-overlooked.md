# Two lost executors mixed two versions of a shuffle

**Found by.** An independent tester, who read Spark's scheduler. Reading for the fix found the second cause.

**How it showed.** A `collect_list` was dealt out by position through three shuffles. With two executors killed, 240,000 ids came out as 239,986 rows with 236,565 ids, and the exit code was 0.

**Cause.** Spark acts on a changed checksum only if the stage's attempt is above 0. Under adaptive execution each job makes new stages for the shuffles that it inherits, and all but its direct
parents begin at attempt 0. And where Spark did run the later stages again, they read [their stored input](random-shuffle-loses-rows.md) where a copy was left, and the new version where none was.

**Fix.** As such a stage starts, `StoredMapInputRdd` makes attempt 0 count. It also compares the checksums of the map outputs that it reads with those of its last start. If they differ, it stores
its rows under new names and drops all of the stage's outputs.

Failing the query at any changed checksum would have been simpler, but gives up answers that can be computed again.

**Test.** `ArbitraryChoicesTest.shufflesAboveOneThatComesOutOtherwiseAreAllMadeAgain`.

**Cost.** After such a double loss the stages above run again in full, which may end in `SLACK_EXHAUSTED`.

An action that takes its result in several jobs, as `toLocalIterator` does, had [a later fix](later-job-mixes-two-choices.md).
