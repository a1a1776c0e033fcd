# After a failover the shell restored a view's earlier path

**Found by.** The audit of `167f65e`.

**How it showed.** A view made with `USING parquet OPTIONS (path ...)` was replaced by one over another file. After the gateway was lost, it read the first file
again.

**Cause.** The shell logs a statement only if it changes the digest of something in the session. A view's digest covered its columns and its text, and such a
view has no text.

**Fix.** The digest of such a view covers its format, its options, and the names, lengths and times of its files. A view over any other plan gets a digest that
no second plan has, so the shell stops rather than guess.

**Test.** `FailoverTest.aViewOfFilesKeepsItsLastPathAndOptions` and `aViewThatWouldListOtherFilesIsNotUsed`.

**Cost.** If a view's files have changed by the time of a failover, the shell says so and must be started anew.
