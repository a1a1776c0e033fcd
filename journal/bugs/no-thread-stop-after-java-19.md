# On Java 20 or later, one endless plan ended every planning limit

**Found by.** Reading. Spark 4.1 runs on Java 21, so a site's own Spark may.

**Cause.** `Thread.stop` throws there. `PlanningLimit` called it in a scheduled task, and an executor never runs a task again that has thrown. `TaskReaper` caught the failure, and so stopped nothing.

**Fix.** `ThreadStopper` suspends, stops and resumes a thread through JVMTI, the JVM's interface for debuggers, which it calls by way of JNA. Both classes use it on every version of Java, so the tests on 17 run the code that 21 runs.
A planning thread is now held still between the look at its stack and the stop, as a task's was. A failure in one limit is logged, and ends no other.

| Other option | Why not |
|---|---|
| Answer the client, and abandon the thread | Each such query keeps a core for ever, and a night's check would have to move to a thread without its session's state |
| An agent that adds checks to Spark's rules and to regular expressions | It needs an option at the start, or an attach that Java is phasing out, and a list of every loop that can be endless |
| Java's own foreign functions | They are final only in Java 22, and cannot pass an object |

In a trial, 30 endless regular expressions were stopped on each of Java 17, 21 and 25. On 21 and 25 all ended within 100 ms. On 17 only 13 did, and the rest needed [further pauses](stop-arrives-late.md), which therefore stay.

**Test.** `EndlessPlanningTest` and `TaskReaperTest`, which also passed once on Java 21. So did an endless query in `explain_batch`, on PySpark with our jar and Java 21. The suite runs only on 17.

**Cost.** JNA is a new library, also inside the jar for a site's own Spark, where it keeps its package because its native part is bound to that. It is loaded at the first stop, which took 0.1 to 0.3 s.
Java 24 and later print a warning then. Under a debugger nobody else may suspend threads, so nothing is stopped, and the log says so.
