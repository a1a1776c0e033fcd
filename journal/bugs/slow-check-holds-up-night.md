# One query whose planning never ended held up a whole night

**Found by.** The audit of `167f65e`.

**How it showed.** A night with a regular expression over constants, which Spark's optimiser evaluates, ran none of its other queries. So did one with such
a filter on a joined table, which is evaluated on a sample when covering queries are chosen. Cancelling such a query freed neither its thread nor its turn.

**Cause.** A night waits for all its checks, and its queries wait for the covering queries. Neither had a bound, and Spark's rules and expressions never look at an interrupt.

**Fix.** `PlanningLimit` counts the processor time for which a thread is seen in Spark's rules and expressions, and stops the thread beyond a limit or once its
query is given up. A night's check gets 4 s, and the query is then left unchecked, and runs in its turn. A filter gets 4 s on the sample, and is then taken to pass
every row. A query gets 20 s in `explain_batch`, and any query `planningTimeout`. The client also waits a minute at most for a check.

A limit by the clock was rejected, since a cold or busy gateway would then leave ordinary queries out of the layout. `Thread.stop` is the only way to end such
work. It is used only where the thread's innermost frames work on its own plan or values, and no class is being initialised.
A thread that spins anywhere else is not stopped. The parser was [added later](request-plans-without-a-limit.md).

**Test.** `AwkwardNightsTest`, `EndlessPlanningTest`, and `test_planning.py` for cancelling.

**Cost.** A query that takes over 4 s to plan has no say in its night's layout, and is not recognised as equal to another. One that takes over ten minutes fails.
`Thread.stop` is gone in Java 20, so threads are now stopped [in another way](no-thread-stop-after-java-19.md).
