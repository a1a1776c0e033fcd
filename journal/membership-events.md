# One stream of membership events

## The problem

Each part of the driver found out for itself that an executor was gone. A layout asked Spark's scheduler every 100 ms, a pass every 100 ms, a join
every 50 ms, and the table of mailboxes whenever it was read. Each question took the scheduler backend's lock and copied the list of executors.
A request to a lost executor never failed, so whoever waited for one had to poll.

## Options

| Option | |
|---|---|
| A `SparkListener` alone | A full queue drops events, and a slow listener delays them. An executor that came before the listener is never heard of |
| One poller | Reliable, but each loss is heard half a period late |
| **Compare with the scheduler's own table, prompted by the listener and by a timer** | Events come at once as a rule, and within 500 ms if the listener is stuck. `ExecutorMembershipTest` shows both |

The table is private, and is read by reflection, since no method gives an executor's host and cores. Spark's status store has them, but it is fed by
a listener too.

A set that lags behind Spark's could take a new executor for a lost one. So an executor's first task of ours waits until the stream has told of
that executor. From then on, "not a member" means lost, because Spark never uses an id again.

`ExecutorMailboxes` fails every open request to an executor when it is lost. That removed the polling from those who wait for answers.

## Stragglers

There were two detectors, and they turned out to be two concepts. A pass finds an *executor* that is far behind the others on equal work. That is a
fact about the cluster, and is now the event `Slow`. `SpeculationPolicy` finds a *fetch group* that is behind in one join, where the work is
unequal, so that being late says little about the executor. It stays, and reads `Slow` as before.
