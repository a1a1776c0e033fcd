# A remote query loses a checkpoint that its program has dropped

**Found by.** An independent tester, with `since`.

**How it showed.** `spark.sql("SELECT * FROM {rows}", rows=frame.localCheckpoint()).count()` fails with "No DataFrame with id". It answers if the program keeps the checkpoint in a variable.

**Cause.** PySpark frees a checkpoint when its last Python object goes, and the DataFrame that `sql` returns has only the checkpoint's id.

**Still open.** No client tells the gateway when that DataFrame goes. Ignoring the release would keep every such checkpoint on the executors until the session ends, which a loop cannot afford. No fix was built.

**Test.** `test_a_query_keeps_the_checkpoint_that_it_was_given` in `test_analyst.py` is expected to fail.

**Cost.** None, since nothing has changed.
