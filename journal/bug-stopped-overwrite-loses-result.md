# An overwrite that the reserve stopped had deleted the previous result

**Found by.** An independent tester.

**How it showed.** A DataFrame's overwrite began with room, reached the store's reserve, and left an empty folder.

**Cause.** Spark deletes the folder before it runs the first task, so any failed overwrite lost it.

**Fix.** `StagedWrites` deletes only other writes' staging folders at the start, and the rest when its own files are complete.

**Test.** `test_store_reserve.py`. In `RepeatedWritesTest`, an overwrite now also replaces a result that appeared while it ran.

**Cost.** An overwrite needs room for both results. It lists the folder twice and deletes its entries one by one, which was not measured.

**Limits.** A crash while it publishes still leaves part of a result. An overwrite of a static partition, or of a single file, deletes at the start.
