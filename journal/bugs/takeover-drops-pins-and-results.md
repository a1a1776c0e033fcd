# `cluster up` left the embedded store's pins and results behind

**Found by.** An independent tester of the operator's tools.

**How it showed.** After `cluster up`, `expire` removed a pinned version and that of a stopped night. Published results were only in the folder that the manual lets the operator delete.

**Cause.** The takeover was a `restore`, which copies only versions.

**Fix.** `Store.takeOver` also grants each pin for the time that it has left, and copies the results.

**Test.** `BackupTest.aStoreThatIsTakenOverKeepsItsPinsAndResults`.

**Cost.** The first `cluster up` copies the results too.
