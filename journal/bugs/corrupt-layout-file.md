# One flipped bit in a layout's file changed the answer

**Found by.** The audit of `167f65e`.

**How it showed.** An audit flipped a bit in each mapped file of a layout, with `layoutMemory=1`. The next query gave another sum.

**Cause.** The files had no checksums, and nor had those in which rows wait while a layout is built.

**Fix.** Each word of a mapped file has a 16-bit checksum, which every read checks (`MappedWords`), in passes too. Checking a file once would not do, since the system may read a page from the disk again
at any time. Every single flipped bit is noticed, and other damage to a word escapes once in 65,536 times. Waiting rows have a CRC-32C on the heap. Damage ends the generation, which is then built again like any that is lost.
Tasks fetch the survivors of a layout that has files, and do not read them in place, since only a fetch can begin again.

**Test.** `LayoutStorageTest` flips every bit of a file, and one of a waiting parcel. `ReducedQueriesTest.aLayoutWhoseFilesAreDamagedIsBuiltAgain` damages a layout between two queries. Without the fix its grid
failed; in its other two cases the damage happened to raise an error that already led to a new layout.

**Cost.** Mapped files are a quarter larger, so a layout is designed for four fifths of its scratch space. At first that was left out, and its files could pass `layoutScratch` (`ReducedJoinTest.theChecksumsOfALayoutCountAgainstItsScratchSpace`). A read from one takes a multiplication or two, and its survivors are copied once more. Neither was measured. A layout on the heap pays nothing.
