# With `TERM=dumb`, Ctrl-C closed the shell's session

**Found by.** An independent tester of the clients.

**How it showed.** After one Ctrl-C on a query, the next statements failed with "Interrupted."

**Cause.** JLine's dumb terminal installs no handler for the process's signals, so the JVM began to shut down.

**Fix.** At such a terminal the shell installs the handler itself.

**Test.** `DumbTerminalTest`.

**Cost.** Ctrl-C at the prompt no longer ends such a shell. Ctrl-D does, as at other terminals.
