# With `TERM=dumb`, Ctrl-C closed the shell's session

**Found by.** An independent tester of the clients.

**How it showed.** After one Ctrl-C on a query, the next statements failed with "Interrupted."

**Cause.** JLine's dumb terminal installs no handler for the process's signals, so the JVM began to shut down.

**A fix that was undone.** The shell installed the handler itself. Another independent tester found that Ctrl-C then left an unfinished statement in the reader, so an abandoned `DELETE` ran with the next semicolon.
That is worse than the bug, which stays open and has no test. Raising the signal through the terminal has not been tried.
