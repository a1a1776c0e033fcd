# An overwrite that the reserve stopped had deleted the previous result

**Found by.** An independent tester.

**How it showed.** A DataFrame's overwrite began with room, reached the store's reserve, and left an empty folder.

**Cause.** Spark deletes the folder before it runs the first task, so any failed overwrite lost it.

**Fix.** `StagedWrites` deletes only other writes' staging folders at the start, and the rest when its own files are complete.

**Test.** `test_store_reserve.py`. In `RepeatedWritesTest`, an overwrite now also replaces a result that appeared while it ran.

**Cost.** An overwrite needs room for both results. It lists the folder twice and deletes its entries one by one, which was not measured.

**Still open.** `UnfinishedOverwritesTest` shows two known issues, which a review of the documents found unlisted. No fix was tried for either. [Static partitions](failed-overwrite-loses-partition.md) are mended.

- `crashed-write-leaves-part`: just after the first of two files has been moved, the folder has 50 of the 100 new rows, none of the old ones, and no `_SUCCESS`.
  Swapping whole folders would take two renames, with no result between them, and would not serve an append.
- `failed-overwrite-loses-file`: a single file is deleted at the start, since the write's staging folder lies below that very path.

What stayed open here was closed by [a new commit protocol](../decisions/publishing-files.md).
