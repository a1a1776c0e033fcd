# A column that is named like another's field failed its load without a reason

**Found by.** A tester of the clients.

**How it showed.** A file with a column `a.b`, beside a struct `a` with a field `b`, failed its load with `FAILED`.

**Cause.** A table's metadata is Iceberg's, which names fields by such paths and so cannot hold both. Its refusal had no code of ours.

**Fix.** The load is refused with `UNSUPPORTED_INPUT`, and the message asks for one to be renamed.

**Test.** `LoadedFilesTest.aColumnThatIsNamedLikeAnothersFieldIsRefused`.

**Cost.** None.
