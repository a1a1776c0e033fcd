# A change to a table with a computed name was forbidden

**Found by.** An independent tester, as a lead that a developer then reproduced.

**How it showed.** An operator's `CREATE OR REPLACE TABLE IDENTIFIER('z' || '2')` was refused with `FORBIDDEN`, as if it came from a script. So were `INSERT` and `DELETE`.

**Cause.** The parser tells a change by the name of its table, and Spark computes such a name only during analysis.

**Fix.** `ChangeStatement` has Spark analyse the name by itself first. Analysts may not compute the name of a table in any statement, and theirs are refused unevaluated, as before.

**Test.** `MisleadingStatementsTest.aChangeMayComputeItsTablesName`.

**Cost.** The name was computed twice, until [a later fix](name-with-the-time-in-it.md).
