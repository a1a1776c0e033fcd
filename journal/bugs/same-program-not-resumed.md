# The same program could not resume its night

**Found by.** An independent tester.

**How it showed.** Published results failed with `OUTPUT_EXISTS` if the program wrote to any Delta table before the night, or if a file was added under a view's wildcard.

**Cause.** Results are signed with the session's settings, and Delta Lake notes its last commit in one. SQL views and functions copy it. A view's digest held the files that its wildcard had matched.

**Fix.** A night records the setting's first value in `_pins`, and signs with that. Leaving the setting out would refuse stored results. A single wildcard over Parquet files counts as it was written, [in the way that a Delta version does](delta-version-not-compared.md).

**Test.** `aProgramThatWritesToDeltaResumesItsNight` and `aViewOverAWildcardIsResumedAfterAFileIsAdded` in `ForeignTablesTest`.

**Cost.** A few small files in `_pins`.

**Still open.** Both cases have a marked test. Spark's relation keeps no written paths if there are several, so their matches cannot be told from another list of files; such a view is also pinned anew. And results are still refused if only one of two runs has Delta's setting.
