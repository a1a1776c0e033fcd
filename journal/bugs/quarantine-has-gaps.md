# Loads, statements and the kernel's kills escaped the quarantine

**Found by.** A reader of the operating guide.

**How it showed.** `SET VAR total = (SELECT ...)` had no fingerprint, so it could crash any number of gateways. The same held for loads, and for a query whose gateway the kernel killed for want of memory.

**Cause.** Statements were exempt, because a suspect must wait and run alone, and neither a session's `SET` nor the day's load may. The kernel's kill has the exit code of any other.

**Fix.** Such a statement is marked while it runs, takes no permit, and is refused after three crashes without a success. A crash during a query's trial does not count.
The kernel's kill [was mended later](kernels-kill-escapes-quarantine.md). Reading `oom_kill` in `/proc/vmstat` was tried and removed: it counts the whole machine, so another process's death made a plain kill a crash. The gateway has no control group of its own whose counter could serve.

**Test.** `QuarantineTest`, whose marked test now passes, and `CrashRecorderTest`, whose marked test kills real processes. No test has the kernel kill a gateway.

**Cost.** Each such statement writes a mark and asks the other supervisors, as a query does. An innocent load that meets three crashes in a row is refused for an hour, unless an operator releases it.
An entry has a new field, and a gateway of an earlier build cannot read a new supervisor's report.

**Limits.** A load is known by its paths, so files that are uploaded again under a new name count anew. The arguments of other calls are still not traced.
