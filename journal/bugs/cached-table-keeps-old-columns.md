# A cached table made new queries fail after a load

**Found by.** A tester of the clients.

**How it showed.** After `CACHE TABLE t` and a load that changed its columns, new SQL on `t` in that session failed with `TABLE_CHANGED`.

**Cause.** Spark gives a query the cached table of the same name and id, and our tables had no id.

**Fix.** A table's id is that of its snapshot.

**Test.** `aCachedTableGivesWayToALoadWithOtherColumns`, in `VersionsTest`.

**Cost.** After a load, `REFRESH TABLE` drops the table's cache instead of filling it again.
