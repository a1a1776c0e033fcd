# With `TERM=dumb`, Ctrl-C closed the shell's session

**Found by.** An independent tester of the clients.

**How it showed.** After one Ctrl-C on a query, the next statements failed with "Interrupted."

**Cause.** JLine's dumb terminal installs no handler for the process's signals, so the JVM began to shut down.

**A fix that was undone.** The shell installed the handler itself. Another independent tester found that Ctrl-C then left an unfinished statement in the reader, so an abandoned `DELETE` ran with the next semicolon.
That was worse than the bug.

**Fix.** The shell's handler raises the signal in the terminal. While a line is read, that reaches the reader's own handler, which drops the statement.

**Test.** `CommandsTest.controlCOnADumbTerminalDropsTheUnfinishedStatementAndKeepsTheSession`.
