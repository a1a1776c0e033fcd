# A cell's blocks were joined while another task read them

**How it showed.** Seed 739 of the query fuzzer failed in one of three runs of the suite, with an `ArrayIndexOutOfBoundsException` while a cell's strings were unpacked.

**Cause,** found by reading. A task that has fetched a batch first marks it as done, and then joins the small blocks of a cell that lies on disk. In between, another task can see that all has come, and
note where each block's strings begin. The list then changes under it. We saw only the exception, but offsets that stayed within the array could have given wrong strings.

**Fix.** `TileBuffer` joins no blocks once it has given out a list of them. At worst the last batch's small blocks stay small.

**Test.** `LargeStringsTest.blocksStayAsTheyAreOnceTheyAreRead`.
