# A table in `spark_catalog` was confirmed, and gone at the next command

**Found by.** A search for ways to lose confirmed data.

**How it showed.** `CREATE TABLE spark_catalog.default.t USING parquet AS SELECT 1` succeeded in the shell, and the next command found no such table.
`saveAsTable`, databases, functions and views did the same. Only a secure gateway's analysts were refused.

**Cause.** Our catalog is the default and is read-only, but Spark's own stays reachable. Without a metastore it is a map in the driver's memory.

**Fix.** `SessionCatalogGuard` refuses the analysed commands that save there. The parser would have missed the DataFrame writers. A listener on the catalog cannot refuse,
since Spark logs a listener's exception and goes on. Views stay allowed at a gateway, where the manual already said that they belong to it, and where the shell notices their loss.

**Test.** `MisleadingStatementsTest`.

**Cost.** A script that used such a table as scratch must use a temporary view, or `CACHE TABLE name AS SELECT`.
