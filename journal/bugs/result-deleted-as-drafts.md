# A result was deleted as another's drafts

**Found by.** A tester of the clients.

**How it showed.** A night at a URL had `ring.sql` and `.ring.drafts.sql`. It called both complete, but the second result was gone.

**Cause.** Publishing `ring` removes the folder `.ring.drafts` beside it.

**Fix.** A gateway refuses to publish in or below a folder with such a name.

**Test.** `aResultIsNeverPublishedAmongAnothersDrafts`, in `ProceduresTest`.

**Cost.** Such a query has to be renamed, and so has a result of that name from an earlier build.
