# While two racks were silent, all three copies went to the third

**Found by.** An independent tester, by reading.

**How it showed.** With three machines in one rack and one silent machine in each of two others, the NameNode chose all three targets in the first rack. A few seconds without heartbeats are enough.

**Cause.** `RackSpreadingPolicy` allowed three copies in a rack before HDFS had tried the silent DataNodes.

**Fix.** It gives up at two, and HDFS then chooses the third among all DataNodes. If the writer cannot reach that one either, the block still ends in one rack, and the cluster is not whole until it has spread.

**Test.** `BlocksInRacksTest.whileTwoRacksAreSilentABlockStillGoesToMoreThanOne`.

**Cost.** While only one rack is heard, a writer tries a silent machine first.
