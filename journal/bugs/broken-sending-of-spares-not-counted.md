# The rows of a sending of spares that broke off were in no report

**Found by.** An independent tester, by reading the change that added spare shards. It was in no release.

**How it showed.** It was not reproduced. `layout_rows` would have been too low by up to one copy of the layout. No estimate could be exceeded.

**Cause.** The rows were noted for the next query only once all had arrived.

**Fix.** They are noted when the sending begins. They are still missed if the generation is lost before another query begins its reduction, as those of facts are.

**Test.** `SpareShardsTest` shows that a whole sending counts once. No test breaks one off.

**Cost.** A sending that breaks off counts in full.
