# A new table opened a dropped namesake's versions

**Found by.** An independent check of changes and shards.

**How it showed.** An analyst shared a table and dropped it. When a new table of that name was shared, others could again read the first one with `VERSION AS OF`.

**Cause.** An earlier version was open if it was shared, and the latest version had a shared table of the same name.

**Fix.** The name must also be in every version between the two. `TableLifetimes` finds that in the manifests, which outlast expiry, and remembers the span for each name. An id in each snapshot would have needed a new format, and left the stored versions open.

**Test.** `SharedVersionsTest`.

**Cost.** The first read of another analyst's earlier version reads the manifests since then. One that is lost or given up closes the versions before it.
