# A shell that used `EXECUTE` still stops because of another client's view

**Found by.** A tester who read [the fix for another client's global view](shell-stops-for-anothers-view.md).

**How it showed.** Another client made a global view. Later the shell ran a statement with `EXECUTE`, `IDENTIFIER` or `CASCADE`, lost its gateway and stopped, saying that this view would no longer be the same.

**Cause.** Such a statement can change a view without naming it. So it was taken to have made every change since the statement before, however long ago that was.

**Fix.** There is none. We had the shell look at the shared views just before such a statement. A tester showed that it then missed its own view if another client had just defined it alike,
and read another definition after a failover. To stop is better than that, so we undid it. A gateway would have to record who changed a view. This is the known issue `shell-blamed-for-anothers-view`.

**Test.** `FailoverTest.aStatementThatCanHideNamesIsNotBlamedForAnothersView`, which is expected to fail.

**Cost.** None.
