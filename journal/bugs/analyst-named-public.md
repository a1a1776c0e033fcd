# Operators could not reach the tables of an analyst named public

**Found by.** An independent tester.

**How it showed.** `add_user('public')` worked, and no operator could read or drop that analyst's tables.

**Cause.** An analyst's schema has their name, and `public` already means everybody's schema.

**Fix.** `add_user` refuses that name for a new analyst. One who has it already keeps working, can get a new token, and can be revoked. Others name that analyst's table `t` as `public.public.t`, which meant nothing before.
Letting `public.t` fall back to it was rejected by reading: an operator's `CREATE OR REPLACE TABLE t` would then replace the analyst's table. `USE` and `SHOW TABLES` do not take the doubled name.

**Test.** `noAnalystIsNamedAfterEverybodysSchema`, in `UserRegistryTest`, and `anOperatorNamesTheTablesOfAnAnalystCalledPublic`, in `VersionsTest`.

**Cost.** None.
