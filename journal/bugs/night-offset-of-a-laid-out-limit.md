# In a night, OFFSET and first() read an ordered LIMIT in the order of a key

**Found by.** The audit of `167f65e`.

**How it showed.** An audit joined `largest`, an ordered LIMIT, and also `SELECT * FROM largest OFFSET 45`. The second reader got the wrong five rows.

**Cause.** The LIMIT's rows were laid out as a table for the first reader. The second read that table too, which has lost their order.

**Fix.** `OpenedPlan` takes computed rows for a table only if no step between them and their join goes by the order of its rows. Other readers read the stored rows.

**Test.** `RepeatedChoicesTest.aLimitThatIsLaidOutKeepsItsOrderForAnotherReader`.

**Cost.** Computed rows under such a step are not thinned.
