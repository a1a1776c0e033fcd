# A query whose gateway the kernel killed was never quarantined

**Found by.** A reader of the operating guide. [The first fix](quarantine-has-gaps.md) left this part open.

**Cause.** The kernel's kill for want of memory has the exit code of any other, and a plain kill must accuse no query.

**Fix.** Two signs must agree. The machine's count of such kills has risen during the gateway's life, which alone may be another process's death. And the same request has met such a kill on this machine before, and has not been answered here since.
From then on the kill counts as a crash of that request alone.

Counting plain kills instead, however many, would have broken the promise that they accuse no query.

**Test.** `CrashRecorderTest` and `QuarantineTest`. The marked test asked that twenty plain kills accuse a query, against that promise. It now also raises a stand-in for the kernel's count, and twenty plain kills must accuse nobody. No test has the kernel kill a gateway.

**Cost.** Such a query kills each gateway once more than one that crashes it otherwise. An answered request deletes one more file.
