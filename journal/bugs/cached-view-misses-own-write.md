# A view of cached files kept its old rows after its session wrote to the folder

**Found by.** A tester who read [the fix for caches of removed results](cache-outlives-result.md).

**How it showed.** An operator cached a folder of three rows, made a view of it and appended two rows. The view still had three, where Spark's has five.

**Cause.** After a write, Spark lists the folder again for its cache, but not for the view. The listing is part of a scan's identity, so the view no longer
found the cache, and read the files that it had listed at first.

**Fix.** `FileListingRule` notes which listing the cache has replaced by which. A part of a plan takes the newer one's mark if it is then found in the cache.
A first fix had every such scan list its folder again, and a second reading showed that this also moved views that no cache served.

**Test.** `EmbeddedDriverTest.aCachedViewOfFilesFollowsItsSessionsWrite`.

**Cost.** A gateway remembers the last 100,000 replaced listings. If the appended files are then deleted by hand, the cache serves the folder until
it is refreshed, as in Spark.
