# A repeated column took the name of another

**Found by.** A tester of the clients.

**How it showed.** In the result of `SELECT 1 src, 2 src, 3 src_1`, the column `src_1` held 2.

**Cause.** `ColumnNames` avoided only the names before the repeated one. [An earlier fix](printed-rows-altered.md) had mended that for printed JSON alone.

**Fix.** It avoids all the names of the query.

**Test.** `ColumnNamesTest`.

**Cost.** Such a column is now `src_2`.
