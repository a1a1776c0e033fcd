# On a site's own Spark, a write was not atomic unless a setting asked for it

**Found by.** A review of the documents.

**How it showed.** With Spark's committer, an overwrite that fails has already deleted the old result, and two writes to one path publish each other's files.

**Cause.** Only a gateway and the embedded engine set our committer.

**Fix.** `RuntimeExtension` makes `StagedWrites` the default unless the site's settings name a committer. It is done there and not in `hypercube.configure`, which cannot see the settings of `spark-submit`, and which a Connect server does not call.

**Test.** `test_own_spark.py`, `test_a_write_has_the_safe_committer_unless_the_site_chose_one`.

**Cost.** An overwrite needs room for both results. Parquet's summary files are not written.
