# Nested `LATERAL` subqueries with a `LIMIT` failed to plan

**Found by.** A developer who ran Spark's own SQL tests.

**How it showed.** Two statements of `postgreSQL/join.sql` failed with "key not found".

**Cause.** Since [stored rows defer some columns](stored-rows-raise-unwanted-error.md), a reader was renamed by column ids. One copy of a subplan had a column twice, where the other had it under two ids, and one of those was lost.

**Fix.** The reader gives the second id as an alias.

**Test.** That file, in the conformance tests.

**Cost.** None.
