# Operators could not reach the tables of an analyst named public

**Found by.** An independent tester.

**How it showed.** `add_user('public')` worked, and no operator could read or drop that analyst's tables.

**Cause.** An analyst's schema has their name, and `public` already means everybody's schema.

**Fix.** `add_user` refuses that name for a new analyst. One who has it already keeps working, can get a new token, and can be revoked. An operator still cannot name that analyst's tables.

**Test.** `noAnalystIsNamedAfterEverybodysSchema`, in `UserRegistryTest`.

**Cost.** None.
