# Two writes of one folder both succeeded, and left both results

**Found by.** An independent tester.

**How it showed.** Two `df.write` jobs that created one folder at the same time, or finished overwriting it in the same moment, left 200 rows for 100. Spark does the same.

**Cause.** Spark looks for the folder only as a write begins, and does not tell its commit protocol the mode. And two overwrites could both delete before either published.

**Fix.** `StagedWrites` takes the mode from the statement that its thread runs. Every write announces its commit by a folder `_committing` within its staging folder.
One that creates or overwrites the whole folder then looks for other announcements, and fails if it finds one. One that found no folder at its start also fails if anything has been published since.
The fix deletes nothing that was not deleted before: the loser fails, and the winner's result stays.

| Option | Verdict |
|---|---|
| A lock on the folder | A crashed holder blocks later writes, and a lock that expires lets a paused holder delete a confirmed result |
| An overwrite that found no folder deletes what has appeared since | It is a serial order, but a new deletion, and [two earlier fixes](two-overwrites-leave-nothing.md) lost results by deleting |
| Announce, look, and fail | Chosen. An overwrite's start removes a crashed write's announcement, and an append looks for none |

**An append during an overwrite.** An append that begins and is confirmed while an overwrite runs is deleted by that overwrite's commit. This is no bug: the two overlap, and the outcome is that of the append followed by the overwrite.
An append of which only some files were deleted would fit no order, so an overwrite also gives way to an append that is publishing.

**Test.** `RepeatedWritesTest.ofTwoWritesThatCreateAFolderAtOnceOnlyOneRemains` and `anOverwriteGivesWayToAWriteThatIsPublishing` fail without the fix. Two tests beside them show that appends and crashes hold nothing up.

**Cost.** One more folder for each write, and up to two more listings. Two writes that commit in the same moment may both fail. A loser in the mode `ignore` fails too.

**Still open.** Overwrites of some partitions make no check, since jobs that write different partitions must go on side by side. Two that overwrite one partition can keep both results, as `ofTwoOverwritesOfOnePartitionOnlyOneRemains` shows.
An announcement for each partition was considered and not built. Such a write removes no other staging folder, so it cannot tell a crashed write from a paused one, and a crash would block that partition for good.

The first form of this fix [caused a loss](overwrite-deletes-later-write.md).

What stayed open here was closed by [a new commit protocol](../decisions/publishing-files.md).
