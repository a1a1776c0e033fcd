# What a pass costs on 250 machines

## The problem

On 250 machines of one core, with 4,000 shards, 200 queries over 60 million transfers took 381 s. A pass took about 130 ms alone and 2 s under load. On 32 machines of 8 cores, sending and receiving twins was 43% of the passes' CPU time.

## Work for each pair of shards

Each shard sent each member a message, with a length for each of that member's 16 shards. So a transfer was up to a million frames, and each of a member's shards read all 4,000 of its messages to find its own section.
Now a member's shards share one part for each other member, a pair of shards without a live row is neither visited nor written, and the receiver sorts the sections once.

250 members in one process, 4,000 shards and 3 million rows; a ring of three whose first atom has so many of the rows. One run each, on a busy machine. The survivors were the same.

| First atom | Passes | CPU ms for a member and pass, before | After | MB of messages, before | After |
|--:|--:|--:|--:|--:|--:|
| 0.03% | 7 | 0.69 | 0.56 | 0.8 | 0.5 |
| 3% | 26 | 1.79 | 0.74 | 103 | 46 |
| 30% | 35 | 3.16 | 1.07 | 389 | 187 |

## The transport

That leaves out Spark's RPC, which was a third of a real executor's CPU time. Without relays the same night was half as quick, so it is the number of messages that costs.
Peers now use the transport below the RPC, with the same authentication, which saves a Java serialisation and a thread's waking each way. Between two ends in one process, on a busy machine, in the last two of four rounds:

| CPU time for a message and its receipt | Spark's RPC | Its transport |
|---|--:|--:|
| 500 bytes, µs | 265, 233 | 156, 187 |
| 2 MB, ms | 3.55, 2.50 | 1.75, 1.95 |

The envelope that `network_bytes` charges is less by the 105 bytes that the RPC added. A member may have 64 messages in flight where it had 16, within the same 32 MB, since the root of a step has 30 to send.

Not built: a budget of messages a second, which would gather more passes into each message under load. By arithmetic it saves up to 8% of a machine of 8 cores, and adds about 50 ms to each pass of an analyst's query.

## Cache misses

A live row's slot was looked up inside the loop over the set bits, whose branches are unpredictable, so the misses came one at a time. Now the rows are listed first, looked up in a loop without branches, and merged with the live rows as they arrive.
These are microseconds to send and to receive, for a shard of 1.5 million rows among 512, with 24 shards in turn so that none is cached. One run each.

| Live rows | Without masks, before | After | With masks, before | After |
|--:|--:|--:|--:|--:|
| 0.05% | 523 + 288 | 123 + 64 | 306 + 332 | 129 + 106 |
| 0.5% | 701 + 496 | 484 + 484 | 901 + 900 | 488 + 574 |
| 3% | 999 + 945 | 1,185 + 918 | 2,030 + 2,037 | 2,333 + 2,947 |
| 20% | 1,124 + 1,758 | 1,137 + 2,190 | 4,247 + 7,180 | 2,818 + 6,786 |

We had expected a gain everywhere. From 3% on nearly every cache line of the index is read, in order, and the old loop was already bound by memory. A first version looked the known masks up row by row, and took 16,552 µs for the last figure.

## Covering queries starved

The pool ran the operation that had had the least CPU time. That is right for an analyst's query, and the worst order for covering queries, which are the longest and have many queries waiting. All of them advanced together and ended late:
three had ended after 170 s, and the loss of a machine then began the others again. A covering query now counts as having had 250 ms at most, and the oldest goes first. This was reasoned from the run, and not timed by itself.

## Idle cores

With hundreds of queries in flight, 32 machines of 8 cores were half idle, and stacks showed 1.4 to 5.7 of a machine's 8 threads at work. Two causes were mended. The first is arithmetic, and neither change was timed by itself.

- **Memory admitted few reductions.** A machine had 1 GB for bitmaps, and a ring takes 32 to 64 MB of it, so 15 to 30 ran at once. Those that waited for masks kept their bitmaps, and waited in one line behind any large covering query.
  Now bitmaps get twice as much where there are several members, a loan for masks shrinks with its rows, and small ones have a side lane of an eighth. The gateway logs how many wait.
- **Threads waited for the network.** One slow link filled the member's 64 MB of queued bytes, and every thread that had something to send then stood still. A pass has borrowed the memory for its messages, so it no longer waits, and small frames pass large parts on a link.

## The driver

A task asked the driver where the survivors were, for each shard that it read, and the answer listed every member. A scan in place was thus 4,000 requests. The task now has the reduction's number, and asks only if its executor is no member of that generation or a fetch has gone wrong.
A shuffle's removal and a grid's passes still cost the driver a message for each executor.
