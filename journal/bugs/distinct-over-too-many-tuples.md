# A DISTINCT over more than 2^63 tuples failed with an overflow

**Found by.** The audit of `167f65e`.

**How it showed.** `SELECT DISTINCT k` over five copies of a table with 10,000 rows for each key failed with "long overflow". So did `max` and `LIMIT`.

**Cause.** Equal rows travel once, with their number. The local join multiplied the numbers for every tuple, and failed even if nobody wanted the product.

**Fix.** The product now stops at the largest long. `LocalJoin.count` raises the error, and is called only for a count or a sum.

**Test.** `BoundedWorkTest.onlyACountOfTooManyTuplesOverflows`, which also shows that `count(*)` and `sum` still fail.

**Cost.** A query that lists all of so many tuples now runs until its time is up, as one with 2^62 tuples did already.
