# `rollback` took `public.t` for a table of an analyst called `public`

**Found by.** An independent tester.

**How it showed.** `CALL rollback(V, name => 'public.t')` left everybody's table as it was. If such an analyst existed, it rolled back their table.

**Cause.** It read the name as one that is stored, in which a schema is always an analyst's.

**Fix.** `TableName.written` reads `public.t` and `public.public.t` as SQL does.

**Test.** `ChangesTest.aRollbackMayNameEverybodysSchema`.

**Cost.** None.
