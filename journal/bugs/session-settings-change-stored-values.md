# A session's Parquet settings changed stored values

**Found by.** An independent tester.

**How it showed.** With `datetimeRebaseModeInWrite=LEGACY`, a statement stored 1582-10-10 as 1582-10-15. A search for the same mistake found that a struct's field with a Parquet field id was read as NULL once the session read by ids.

**Cause.** Spark's writer takes its calendar from the running task's session. The readers and writers also took their Hadoop configuration from the session, with all of its settings.

**Fix.** The writer is made under fixed settings. Both take the application's Hadoop configuration, and the reader finds columns by their names alone.

**Test.** `SessionSettingsTest`.

**Cost.** A session's Hadoop settings no longer reach the store's files. Files that were written under `LEGACY` stay as they are, with bounds in the old calendar, until they are rewritten.
