# A broken layout was reported only once

**Found by.** A reviewer who read the code.

**How it showed.** Only in a test. If a member's report failed, the driver kept the layout, whose other members would wait for that one for ever.

**Cause.** `ExecutorLayouts` took a failed report to mean that the driver had lost the executor.

**Fix.** The report is repeated each second until the driver takes it or ends the generation. Two commands that sent no answer if they ran out of heap now fail, which has no test.

A step of the exchange still has no deadline, since a pass may take any time. By reading, each wait has another end. A message has eight tries, each with a timeout, and then breaks the exchange.
A member whose part fails ends the operation on all, and the driver ends a generation whose member is lost.

**Cost.** None without a fault.

**Test.** `RepeatedLossesTest.aBrokenLayoutIsReportedUntilTheDriverKnows`.
