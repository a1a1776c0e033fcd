# A disk that damaged a cell's files gave the code `FAILED`

**Found by.** A tester of the core, who flipped bytes in one worker's scratch files for 12 s.

**How it showed.** Two queries ended with `FAILED` and "A block does not match its checksum". A night gives such a query three runs and not six. No answer was wrong.

**Cause.** When the retry budget refuses another fetch, the task's last failure is reported, and `CodedFailure` knew neither a corrupt block nor an unreadable cell.

**Fix.** Both are `WORKERS_LOST`.

**Test.** `CodedFailureTest.aFailureThatArrivesAsTextIsKnownByItsStart`.

**Cost.** None.
