# Reduce, then join

## The problem

On 32 eight-core VMs with 768 million transfers, 40 of the 200 queries of `bench/varied.py` were done after 300 s. Almost every row that the
cube shipped was in no answer, and [families](families.md) could not help, since few of those queries differ only in their constants. A prototype
had shown that semi-joins over two copies of the table leave about one row in 200. It knew the tables, and had no SQL, output or recovery. This file is
about what we decided in building it into the engine. [The page of earlier figures](../measurements/earlier-figures.md#the-varied-night) has the results.

Only the choices under "Measured" were raced. The others were reasoned, and only the winner was built.

## Many shards, each for one thread

The prototype had one partition for each machine, and cut a large pass by ranges of keys. Neighbouring ranges share a word of the bitmap, so it ran
the odd and the even ones in turn. We cut the layout into shards of at most 1.5 million rows instead, about two for each core. One thread works on a shard
at a time, so nothing is locked. A shard's bitmap is under 200 KB and stays in the core's cache while twins are looked up at random. One process runs the same
code as a cluster. The price is a section for each pair of shards in a transfer. That is 260,000 sections on 32 machines, and it will want watching on 250.

## Recovery by lineage

Once the estimate is out, the survivors must not change. The design proposed to keep them on two machines.

| Option | |
|---|---|
| Copy the surviving rows to a second executor | Every query ships twice as much, and two losses in a row fail it |
| Copy bitmaps by the rows' place in the table | Each row of the layout must carry that place, and a single cell would have to scan the whole table for a few thousand rows |
| **Make the reduction deterministic, and run it again** | Costs nothing until there is a loss, and the layout must be built again then anyway |

So the number of shards, the heavy keys and the splits are fixed when a layout is defined. A shard sorts its blocks by their origin and not by their arrival, and
the passes are planned from exact counts alone. `SemiJoinReducerTest` holds that any number of members keeps the same rows. A task that has lost some of its survivors
keeps those that have arrived, and waits for the rest.

Such tasks may hold every slot, so the layout cannot be scanned by Spark tasks: they would never start. Our own threads compute the scan's partitions instead (`DetachedTask`).

On 4 VMs at 96 million transfers, one lost power 35 s into a warm night. The other three built the layout again in 12.5 s, no query ran twice, and none passed its estimate.
Building only the lost shards would be the next gain.

At `c547c4c`, `faults/run layouts` broke none of its 22 checks in two runs on a busy computer. Seed 1 struck 22 faults, and 3,773 results were compared. It cut a link between
two peers only once, so seed 2 was run with only cut links and closed ports: 11 faults, 1,907 results, and no query failed.

A later `strike` found a single cell that counted no rows. It joined another block's output to a small table that was not laid out, and only survivors were charged.
Such a table now counts in full. Giving that block a grid would have counted it too, at the price of a shuffle.

## No coordinator for the passes

If the driver ordered each pass, a query would cost it two messages for each executor and each of about ten passes. Instead every member gets every other's counts, and runs the
same `PassPlanner`. The driver sends one message to start a query and one to release it.

Memory needs one authority all the same. If each member admitted reductions by itself, two could admit different ones and wait for each other for ever. Only the first member queues for
memory, and the others wait for its counts, as they would for a slow peer's.

A wave is not a thing that anybody forms. Each link has one message in flight, and whatever is posted meanwhile goes in the next.

## Transfers when they are needed

The prototype told a row's twin after every revision. We tell it only when a link is about to be revised there, and the other copy has shrunk by a fifth. That takes two passes for a
revision where it took one, but a dense set that nobody will ask for is never sent.

## Cycle masks are ordinary semi-joins

The prototype had a script for simple rings. Here the rows at one link get the bit of their key's bucket, and the usual revision narrows each row's mask to the union of its partners'. An atom counts
as shrunk when its masks have lost a fifth of their bits. That serves diamonds and any other cycle with no code of its own.

## Heavy keys

A heavy key's rows are spread over all shards, and cannot be matched. Keeping them all, as the prototype did, would put the merchant's 2% of the table into every watchlist query. The counts therefore say which
heavy keys still have a live row, in one word, and a heavy key's rows are kept only if every atom at the link has some. A key is heavy only if it would unbalance *executors*. On 4 machines the merchant is not, and is filtered exactly.

## Reducing while Spark plans

Spark leaves out the exchanges above a block only if the block says, before they are placed, that it has one partition. That is known only after the reduction, so the reduction runs in the planning strategy, and only for
a query that is about to run. Spark pushes `NOT EXISTS` down onto the hop that it reads, which hid that hop from us in a fifth of the varied night. Lifting it above the block would have changed which rows meet a condition
that can fail. Instead the hop's own plan is run over the survivors, in the cell's task.

## Measured

Single runs on 4 eight-core VMs at 96 million transfers, unless it says otherwise.

**Covering queries.** Without them, 198 queries cost about 45 core-nanoseconds for each transfer and query. With them, and with the next two changes, 2,000 cost 10: 1,184 core-seconds for the queries and 736 for 45 covers.
Not all covers pay. One took 47 core-seconds for three members. We choose them by the fraction of the table that they start from, which says nothing of how loose their bounds are.

**Scans were a sixth of the time.** Spark copies a watchlist's `account_id % 400 = 7` onto the hops, whose samples then looked as selective as the accounts', so whole copies were scanned with generated code. An atom that has yet to be scanned is now charged for that.

**Masks at hubs were another sixth.** Each row searched up to 256 partners. The union over a sliding window now takes constant time for a row.

**Seven reductions at a time left the cores a quarter idle,** and selective queries waited 10 s for memory. We had sized that memory by the layout's rows. It now goes by the executors' heaps.

## Wrong guesses

- We took the first layout's 25 s for the compilers' warm-up. It is the VMs' page faults: touching new memory costs about 2 s for each GiB there, even from Python. A second layout in the same JVMs takes 7 to 9 s.
- We expected the reduction to decide the night. At 2,000 queries it is about a third of the cores' time. Before the first result come 27 s of checking and the layout, one after the other, and the gateway then starts only about 25 queries a second.
  The two unfiltered triangles move over nine rows in ten, and on 32 machines one of them started late and ended the night 44 s after all the others.

## What is left

- The layout is now compressed and may outgrow the heap. [Storing the layout](storing-the-layout.md) says what is left there.
- The layout could be built while the batch is still being checked.
- The reducer ignores `<>`. A bound between atoms that share no key serves only for [what it implies](bounds.md#lags) between those that do.
