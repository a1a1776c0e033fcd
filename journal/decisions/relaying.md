# An exchange that grows as the square root of the cluster

## The problem

Every pass ended with a frame from each executor to each other, so a query sent about 18 N(N-1) messages, and one thread received them. At 1,000 machines that is a million
connections, and so many had already [broken a network](../measurements/first-run-at-scale.md). A message was tried twice, and then one slow link ended the whole layout and left both of its ends out.

## Counts and twins

- Counts go up a tree and the sum comes down. With them goes the number of parts posted to each member, so a member that gets nothing is sent nothing, and still knows that it has all.
- Many members stand in a square (`RelayGrid`). The routes to one member are the tree, so it needs next to no links of its own. The root changes with each operation.
- A part waits until its sender has finished the step, and at a relay until the sum has come down. A link also sends once it has 256 KB, and on a tick of 100 ms.
- At most 16 messages are in flight, and up to four threads receive.

In `PeerExchangeTest`, one step in which every member has a part for every other, and which they finish within 50 ms of each other:

| Members | Messages of a member, mean | Most | Most peers | Before, at least |
|--:|--:|--:|--:|--:|
| 32 | 10 | 15 | 10 | 31 |
| 250 | 30 | 45 | 30 | 249 |
| 1,000 | 62 | 93 | 62 | 999 |

A step without parts costs two messages for each member.

Two designs were dropped on paper. **A short tick alone** does not bound a step: a relay hears from √N senders at different moments, and would send to √N receivers after each. Waiting for the sum
costs one more hop, and gives the bound. **Holding receipts back** at a full relay needs a window for each hop to avoid deadlock, and makes a full relay look like a slow link. A receipt now says "full" at once.

## A slow link

Routing frames anew would need numbers from end to end, and a buffer to put them in order. Instead the same numbered message is handed to a third member, which passes it on and returns the receipt.
The link's own numbers then drop the copies and keep the order. A detour that has worked is kept for 30 s.

After eight tries one end is given up. If a third member has answered that it cannot reach the peer either, that is the peer. If none has answered at all, it is the sender.

## Survivors and tiles

A task asks one relay in its row for each column's survivors, and the relay gathers them. Tiles are asked for mapper by mapper, in answers of about 1 MB, and a relay has two requests
to a mapper in flight. A piece of more than 4 MB is fetched directly. So tiles need only 2√N peers, but **still a request for each mapper**. Gathering those would make every request in a batch wait for its slowest mapper, and was not built.

Whatever a relay fails to bring is fetched directly. Answers are whole or absent, so no row reaches a cell twice.

## The driver

A single cell had the driver ask every executor for the size of its strings, and tell each to drop the cell's files. The sizes now go up the tree, and only the executors that ran the cell are told to drop it.
Spark's cleaner still tells every executor of each broadcast that it removes, whenever the driver collects garbage, which probably explains the spread below. A shuffle's removal, a grid's passes,
and survivors that are read in place also still cost the driver a message for each executor or shard.

## Measured

Local executors of one core, on 8 cores of a machine whose load was 50 to 150, so the counts mean more than the times. One query, a ring over 12,000 rows in 2N shards that ends in a single cell, ran 10 to 30 times, one at a time, and each answer was checked.
The figures are the kernel's, from `ss`, and each is of one run. A message is two TCP segments with data: itself and its receipt.

| Messages for each query and executor, at N = | 4 | 8 | 16 | 32 |
|---|--:|--:|--:|--:|
| db1bdbe5 | 71 | 162 | 336 | 656 |
| The tree and batching alone | 44 | 65 | 93 | |
| And twins relayed | 39 | 52 | 64 | |
| All of the above changes, without relaying | 48 | 72 | | 97 |
| All, with relaying | | 57 | 70 | 85 |

The last two rows include the strings' sizes, which used to be the driver's messages.

| At N = 32 | db1bdbe5 | Without relaying | With |
|---|--:|--:|--:|
| Connections between the executors' peer ports | 992 | 992 | 308 |
| Those between their block ports, after a grid | 758 | 801 | 380 |
| Bytes on the wire for each query, in thousands | 8,329 | 1,129 | 1,083 and 1,046 |
| The executors' CPU seconds for each query | 6.7 | 3.4 | 4.1 and 3.6 |
| Segments that the driver sends for each query, Spark's own included | 391 | 112 | 249 and 247 |

On so little data nearly all the gain is the tree's. Relaying at 32 saves connections and no CPU, so it begins above that. Its cost on large data, where it nearly doubles the bytes, was not measured.

## `network_bytes`

At N = 32 the kernel counted 44 times what db1bdbe5 reported. Each message is now charged with an envelope. The first guess, 290 bytes from the headers, left the kernel 1.3 to 1.4 times higher, and 385 left it at 1.11 to 1.22.
With 420 it is at 1.13 for N = 32. `faults/run ledger` has a path with few survivors for this.

A tiny grid still misses: the kernel counts 1.06 times the report at N = 4, 1.17 at 16, and at 32 1.46 with relaying and 1.9 without (5.5 before). The likely reason is the tasks' code, which executors pass to each other over the same ports.

## What is not known

Nothing has run on real machines. The limits of 16 messages, 1.5 s and 1 MB were not raced. With relaying forced on four machines, `faults/run layouts` kept all 37 checks through a cut link, a closed peer port and a frozen executor.

## Bulk goes directly

On 128 machines the layout took 56 s, with the workers a third busy. Each received 4.4 GB meanwhile, nearly half of it only to pass it on, at 100 to 200 MB a second. The triangle's tiles, which are fetched directly, came at 250 to 350.
The first touch of the heap's pages may have cost time too. But two machines that we looked at went on at the same pace once their free memory had stopped falling.

A member now holds a step's parts back by their receiver. Once they come to 64 KB they go directly, and what is left at the step's end is relayed. Light steps therefore have the same messages as before.
Among nine simulated members with 200 KB for each pair, a member sends 1.03 times its data, where relaying all of it comes to 1.75 times. At 6 billion transfers a pair of 250 machines has about 2 MB for each copy.

| Option | Verdict |
|---|---|
| Send large parts directly | Not built. Among 4,000 shards the layout's parcels have a few KB each |
| Never relay the layout | Not built. A small table would cost a message for each pair |
| **Gather 64 KB for a receiver** | Kept. The limit is arithmetic: about 300 µs for a message, against 15 ns for a relayed byte |

Above 512 members everything is still relayed, to bound the connections and the bytes that are held back. **The gain in time was not measured,** since one computer's network costs next to nothing.
That limit is now 256, since [500 machines stalled](../bugs/all-pairs-stall-500-machines.md) below it.
