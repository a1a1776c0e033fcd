# A view of cached files kept its old rows after its session wrote to the folder

**Found by.** A tester who read [the fix for caches of removed results](bug-cache-outlives-result.md).

**How it showed.** An operator cached a folder of three rows, made a view of it and appended two rows. The view still had three, where Spark's has five.

**Cause.** After a write, Spark lists the folder again for its cache, but not for the view. The listing is part of a scan's identity, so the view no longer
found the cache, and read the files that it had listed at first.

**Fix.** `FileListingRule` notes the listings that the cache has replaced, and a scan that has one of them lists its folder again.

**Test.** `EmbeddedDriverTest.aCachedViewOfFilesFollowsItsSessionsWrite`.

**Cost.** One more listing for each such view. A gateway remembers the last 100,000 replaced listings.
