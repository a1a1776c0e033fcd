# A night that ran out of memory said that it was interrupted

**Found by.** A developer, while timing the layered night.

**How it showed.** An embedded night ended with exit code 52, which no document lists. Its last line said that it was interrupted, and nothing spoke of memory.

**Cause.** `GreedyTaskPlugin` ends an executor whose heap has filled up, and an embedded engine is its own executor. It gave its reason only to the log, which a command keeps off. The command took the exit for Ctrl-C.

**Fix.** The command says that the process has run out of memory and what to do about it, and ends with exit code 1. If the night can still write its summary, that has the code `OUT_OF_MEMORY`.

**Test.** `AwkwardNightsTest.aNightThatRunsOutOfMemorySaysSo`.

**Cost.** The exit code is 1 in place of 52.
