# The third loss of a layout's member failed a query

**Found by.** A reader of the guarantees.

**How it showed.** A query failed with `WORKERS_LOST` although the mendings of its layout had moved few rows or none.

**Cause.** `LayoutBudget` allowed three buildings, and counted a mending as a whole one.

**Fix.** It adds up what the buildings have moved, and allows another if even a whole one would stay within 1.5 times the layout's figure.

**Cost.** A query whose survivors can never be read now fails after twelve buildings, and not after three.

**Test.** `RepeatedLossesTest.aQueryOutlivesManyLossesThatLeaveTheShards`.
