# An exchange that grows as the square root of the cluster

## The problem

Every pass ended with a frame from each executor to each other, so a query sent about 18 N(N-1) messages, and one thread received them. At 1,000 machines that is a million
connections, and so many had already [broken a network](first-run-at-scale.md). A message was tried twice, and then one slow link ended the whole layout and left both of its ends out.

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
