# Bounding what an executor sends, and to whom

## The problem

Every pass ends with a frame from each executor to each other. Each link sent as soon as it had something, so an executor could have a message in flight to
every peer at once: 2 GB at 1,000 machines, over a million connections. That many connections had already [broken a network](first-run-at-scale.md) under the tile shuffle.

## What was built

- At most 16 links have a message in flight, and the others take turns. While a link waits, its frames gather into one message. With 17 executors or fewer nothing changes.
- Above 256 executors they stand in a square. A frame goes along its sender's row and then along its receiver's column, so each has about 2√n peers (`RelayGrid`).
  Relayed bytes count twice in `network_bytes`.
- A relay that has 64 MB queued holds its receipts back, which slows the senders.

Holding receipts back can deadlock in two ways, which were found on paper. First hops that wait for a receipt could fill the window that the second hops need, so the
two have a window each. And where the square's last row is short, the obvious detour goes along a column first, so that a first hop and a second share a link. The row above stands in instead.

## What is not known

`PeerExchangeTest` shows the bounds for 1,000 members in one process. Relaying has not run on real machines, and the thresholds of 16 and 256 were not raced. Tiles and survivors are
still fetched directly from every executor.
