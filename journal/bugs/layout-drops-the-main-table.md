# A night that was short of room lost its main table, and nothing said so

**Found by.** The standard race, in which the unseen night never ended. An independent tester found why.

**How it showed.** With about 44 GB of scratch space for four local machines, the layout had every table but `consignments`. Each query read Parquet, and 59 of 1,000 were done
after 110 s. With 380 GB the same build ended the night in 257 s.

**Cause.** The design could drop only whole copies, each with every column that any query read. Its budget was what two lost executors would leave, less all tables' rows at their unpacked size.
The layout of the night's first 256 queries also counted as used space when that of the whole night was designed.

**Fix.** [A layout that is short of room](../decisions/a-layout-short-of-room.md) loses its least useful columns and copies, is built in waves, and keeps no room for a loss during a night.
The night's progress, summary and plan say what is missing, and how much room would keep it.

**Tests.** `TrimmedLayoutTest`, `CrampedLossTest`, `BuildingInWavesTest`, and one in `BatchLogTest`. Two tests asserted the old rule. `GuessedSizesTest.noLayoutIsChosenThatOneExecutorCouldNotBuildAgain` became
`TrimmedLayoutTest.rowsThatWaitNeedRoomOnlyForAWaveAndOnlyANightDoesWithoutAReserve`. `ReducedJoinTest.theChecksumsOfALayoutCountAgainstItsScratchSpace` now asks for fewer bytes, where it asked for fewer rows.

**Cost.** If a loss leaves too little room, the night builds a smaller layout from the files and repeats the runs that were under way. Queries outside a night do not use a layout that one fault would leave without room.
`night.json` may have the new field `layout_shortfall`.
