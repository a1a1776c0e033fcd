# A result that could not be written to standard output gave exit code 0

**Found by.** The audit of `167f65e`.

**How it showed.** `query --format csv > /dev/full` wrote no row, and exited with 0. So did the shell.

**Cause.** Java's `System.out` swallows errors, and nobody asked it for them.

**Fix.** `Console.print` asks, and fails with exit code 1. A load, a night or a result that is already published keeps its exit code, and says on standard error
what it could not print, since exit code 1 would invite the user to load twice. For the same reason a `CALL` in the shell whose result cannot be printed ends
with exit code 4.

**Test.** `CommandsTest.outputThatCannotBeWrittenIsReported`.

**Cost.** A pipe whose reader leaves early, as `head` does, can now give exit code 1.
