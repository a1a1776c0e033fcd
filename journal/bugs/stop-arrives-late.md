# A cancelled task's stop arrived late, and could cost its executor

**Found by.** `test_a_cancelled_task_that_never_looks_up_loses_its_core`, which failed now and then on a quiet machine with
"The other tasks lost their executor".

**Wrong guesses.** That the gateways had moved the executor between them, and that the reaper's own thread had been starved. Then, that the
JVM loses stops.

**Cause.** Java 17 often puts off the stop of a thread in compiled code until that thread's next pause. The reaper sent one stop each 500 ms.

| Trial, with an endless regular expression | Outcome |
|---|---|
| 50 threads in turn under the old reaper, whose grace is 2 s | They ran for 2.0 to 9.1 s. Three passed the test's 5 s, after which the executor exits |
| One stop, and the expression then allowed to end, 30 times | 12 arrived at once, 14 late, and **4 after the thread had left the expression** |
| One stop, and the thread's stack then read every 10 ms, 30 times | All arrived in the expression |

So it was a bug of the product, and worse than the test showed: a late stop could strike code that has shared state in hand.
`PlanningLimit` stops threads in the same way.

**Fix.** After a stop, `PendingStop` reads the thread's stack, which pauses it, until it has left the code in which it was seen. A thread
that has just been stopped no longer counts towards `killTimeout`.

**The test had a flaw too,** which showed once in five runs under load. It took a thread that was paused for a moment as freed, and then
saw it running. It now looks twenty times before it calls a core free. It also chose the busy executor after the cancellation, when the task
could have ended already, and now does so before.

**Test.** `TaskReaperTest.oneLookAfterTheGraceStopsAnExpression`.

**Cost.** Up to 100 short pauses of the JVM for each stop.
