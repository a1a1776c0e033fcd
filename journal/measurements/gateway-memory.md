# Does a gateway leak?

Over one night of 2,000 queries a gateway's live heap stayed flat, while its resident size grew from 0.9 to 1.2 GiB. The suspects
were generated classes, threads and direct buffers, none of which the heap shows.

We ran that night three times through one gateway with `gateway.memory = 1g` (20,000 transfers, three local machines, a busy host),
started with `JAVA_TOOL_OPTIONS=-XX:NativeMemoryTracking=summary`, and read `jcmd PID VM.native_memory summary`. In MiB:

| | Start | After night 1 | After night 2 | In night 3 | Idle, after a full collection |
|---|--:|--:|--:|--:|--:|
| Resident | 734 | 1,376 | 1,664 | 1,734 | 871 |
| Heap, committed | 1,024 | 745 | 1,024 | 1,023 | 274 |
| Classes | 161 | 195 | 196 | 196 | 196 |
| Compiled code | 32 | 105 | 115 | 117 | 119 |
| Direct buffers and other | 69 | 73 | 73 | 73 | 73 |
| Threads, counted | 152 | 543 | 415 | 1,109 | 156 |

Open files stayed at 320, and the live heap at the end was 81 MiB.

**It is no leak.** The collector touches more of the heap that it is allowed, and the compiler goes on compiling for a while. A gateway
needs its heap and 0.7 GiB, and gives most of that back when idle.

The surprise was the threads. Spark has two pools for a query's stages, each of which starts a thread for every task until it has 1,024,
and ends those that idle for a minute. Their stacks came to 131 MiB at most. We left them: a cube's round waits inside such a thread for
plans of its own, so a small pool could deadlock.
