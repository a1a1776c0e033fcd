# A table that a layout kept was merged a second time

**How it showed.** By reading, and then in a test. A night read a table beside its earlier version, with `VERSION AS OF`, so its layout had both, and the later one was merged from the earlier.
The next layout kept the later one, and a query over it counted 3,191 paths where Spark's own joins counted 3,230.

**The cause.** A table remembers the merge that made it. `Donation` thus found two sources for it, itself and the earlier version, and took the shards from one and the merge from the other.
The second merge dropped another file's rows, and added the new file again. Only the number of rows is compared after a building, so this went unseen if the two files had equally many. Otherwise the building should fail and begin again from the files.

Reading also showed that a donor's table with two heirs was shared twice and released once, so its memory was never given back.

**The fix.** A table has one source, and being kept comes first. A donor's table has one heir.

**The test.** `MergedHistoriesTest.aTableThatIsKeptBesideItsEarlierVersionIsNotMergedAgain`. No test measures the memory.

**The cost.** A night that wants a laid-out version and its successor too builds the successor from its files.
