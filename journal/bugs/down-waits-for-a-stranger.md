# `cluster down` failed although every process had gone

**Found by.** Repeating `NightTest` on a busy computer, in 1 run of 20. A repeated `cluster_storage_test.py` met it once too.

**How it showed.** `cluster down` exited with 1: "these processes would not die: []".

**Cause.** It waited until no victim's id was in `/proc`. While one victim was still dying, another's id could go to any new thread on the computer, and that was waited for in vain.
The ids came round about every 30 s there. We found this by reading, and did not see which thread took the id.

**Fix.** `MachineProcesses` also asks the victim's handle, which compares the time of the process's start. A supervisor ends its daemons by the same code.

**Test.** `MachineProcessesTest.aStrangerWithADeadDaemonsIdIsNotWaitedFor`.

**Cost.** None.
