# A cancelled task cost an executor its shards

**What was seen.** Two minutes after a takeover, with no fault in force, the gateway logged four times that a layout could not be built: `key not found: 2`. Six results did without a layout.
Every answer was right, so no check failed. The count of results without a layout, which `faults/run` prints, was the only sign.

**The cause.** The first task on an executor makes its `ExecutorRuntime`, whose constructor ends by registering with the driver and waiting for the reply.
The driver cancels its greeting after 5 s, and a busy new executor took longer. The interrupt ended the wait, so the runtime was never kept, but the driver had its mailbox.
That abandoned runtime built the shards of generation 2. The next task made a second runtime, which replaced the first at the driver and knew nothing of the layout. The first one's memory was never freed.
The executor's log gave it away: it found its own peer port taken. Any cancellation of an executor's first task could do the same.

We first suspected the new layout builder, and then the choice of the executors that inherit shards. The fault is older than both.

| Option | |
|---|---|
| Keep the runtime first, and register afterwards | An interrupt could then leave a runtime that the driver never hears of, unless every task tried to register again |
| **Make it on a thread of its own, and wait for that without heeding interrupts** | The task stays cancelled, and ends one round trip later |

`ExecutorRuntimeTest` failed with an `InterruptedException` before the change.
