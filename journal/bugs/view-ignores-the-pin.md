# A pinned session read the latest version through a temporary view or a SQL function

**Found by.** The audit of `167f65e`.

**How it showed.** After `CALL pin(1)`, a query of a table read version 1, and a query of a view over that table read version 2.

**Cause.** The first table that a request looks up settles its version, and `VersionCatalog` took the setting from `SQLConf.get()`. While
Spark analyses a view or a SQL function, that gives only the settings that it captured with the definition, and ours is not among them.

**Fix.** The catalog asks the active session. The other readers of `SQLConf.get()` run during optimisation or physical planning, after
views and functions have been resolved, so they see the session's own settings.

**Test.** `VersionsTest.aViewAndAFunctionReadTheVersionOfTheirSession`.

**Cost.** None.
