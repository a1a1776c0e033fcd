# Less work in a pass

## The problem

[The full night](../measurements/the-full-night.md) costs 19 ns for a row and query, and over 90% of the executors' time in its reductions went into passes. The aim was 12 ns.
**The passes now take 0.78 of their CPU time, and are 22% fewer.** If the whole night shrank alike, that would be 14.7 ns, so the aim is missed. Nothing here was timed on a cluster.

## Method

We saved the layout and the plans of the varied night over 6 million transfers, in four shards of 1.5 million rows, and replayed them on one thread. The limits on survivors were a thousandth of the full size's, and the covering queries were chosen from the whole night.
Several builds took turns after each query in one JVM, with the executors' collector and inlining options. The figures are that thread's CPU time, on a computer with up to three times more work than cores.
The same work varied by up to 10% between JVMs. So choices of the planner were also judged by a count of the rows and keys that revisions take and transfers send, which does not vary.

The 46 covering queries took 44% of the time, the 939 queries without a cover 42%, and the 993 with one 13%. The dearest 30 reductions took half, and most of them were rings. No method took over 12%.

## What changed

| One run, each line with those above it | CPU seconds | Passes | MB of twins | Queries with too many survivors for a cell |
|---|--:|--:|--:|--:|
| Before | 59.0 | 18,606 | 517 | 53 |
| Laps | 48.3 | 17,746 | 509 | 31 |
| Transfers in the revision's pass, fronts that meet at a link, and seeding in plain loops | 46.8 | 14,531 | 505 | 31 |
| Sections without a search | 46.0 | 14,531 | 505 | 31 |
| Reused arrays | 45.7 | 14,531 | 505 | 31 |

Only the first step is well above the noise. The counted work fell by 17% with laps, and by 2% more when the fronts met at a link.

**Laps.** The planner had always taken the cheapest revision that was due. It went back to a link whenever a hop had lost a fifth, before the ring was even closed. Now each link is revised once before any is revised again.

- Of equally cheap revisions, that with known ends and the narrowest bounds goes first. A ring of decaying amounts had begun at its closing link, whose bounds are the loosest. With the lap, six such covering queries took 10 to 50% less.
- Old masks thinned a ring by about 0.7 each time round, and new ones by 0.15 to 0.5. So the link that ends a lap is seeded at once, and its losses go round with the new masks. A ring may have eight seedings, where it had three.
- Masks fill up where many rows lead to few. A ring from a watchlist had 29 of 64 bits at its narrow link. So a link with under half the rows of the lap's last is seeded instead.
- The last two links of a lap are revised one after the other. Side by side they had left 34,000 and 32,000 rows in a hop's two copies, which had under 300 in common.

**Transfers in the revision's pass.** Within a lap it is known which link needs a hop next, so its rows are sent by the pass that thins them. That spared 2,960 passes, each of which waits for every machine.

**Sections.** A sender had searched its sorted slots two or three times for each of 4,000 shards. It now counts them in one sweep. The messages are the same.
These are microseconds for a shard of 1.5 million rows to send a transfer without masks, and to receive one. Each is the best of 15 rounds over 16 shards.

| Live rows | Among 16 shards, before | After | Among 4,000, before | After | Receiving among 16 | Among 4,000 |
|--:|--:|--:|--:|--:|--:|--:|
| 0.01% | 12 | 10 | 26 | 29 | 10 | 16 |
| 0.1% | 41 | 34 | 146 | 97 | 48 | 95 |
| 1% | 335 | 266 | 631 | 401 | 277 | 406 |
| 5% | 717 | 625 | 863 | 806 | 299 | 528 |
| 25% | 984 | 962 | 1,239 | 1,207 | 1,005 | 1,399 |

By the sizes of the night's transfers, 4,000 shards had added about 3 s to the replay's time. About a third of that is gone, which the first table does not show.

**Reused arrays.** Each revision made its batch arrays anew in each shard. A thread now keeps them, up to 7.5 MB. The passes allocate 30 GB for 66. The CPU time fell by 0.6% in one run and 3.7% in another, without the collector's.

All 2,000 answers of the embedded night are the same as before, by their rows' number and hash.

## Other nights

These were replayed once with their own limits, after the first two lines of the table. The times include the compiler's warming up, of which the old build had the worse share, so the counts say more.

| | CPU seconds | Passes | MB of twins | Survivors, millions |
|---|--:|--:|--:|--:|
| Securities, 200 queries at scale 4 | 10.8 to 10.1 | 2,904 to 2,533 | 66 to 68 | 59.7 to 59.3 |
| Layered, 100 queries at scale 3, without plans that need Spark's broadcasts | 6.2 to 5.3 | 1,198 to 1,048 | 7 to 7 | 22.5 to 22.3 |

## What failed

| Tried | Result |
|---|---|
| Masks from the first lap on | 5% less in a rough prototype. A revision that reaches new rows costs twice as much with masks, and their loan would have to be granted before the rows are known. Left out |
| Narrow bounds before a lower cost | 0.6% less work in the varied night, and twice the work in a layered query |
| Transfers in the revision's pass outside laps too | 2% fewer passes, for one more rule |
| Stricter terms for choosing a covering query | The same work |
| Windows and bands compared as words, without branches | 2% less to 14% more time in three runs. The search waits for its chain of loads, and making the words took 4% |
| A merge in place of the windows' binary searches | Alone, 6 to 14 ns for a row against 12 to 21. It needs the key and the measure in one word. We reckoned 2% of the passes after making those, and did not build it |
| Reading gaps without a branch | Up to a half slower, since each read then waits for the one before |
| Writing masks without a branch for each bit | Under a tenth of a dense transfer. Left out |

We had expected the gain from tighter loops, since bands and twins led the profile. Nearly all of it came from the order of the passes.

## What stands in the way

- A quarter of the time is loads from packed columns and the twins' indexes, which miss the caches. Another tenth is the search for windows.
- Seven covering queries begin with nearly the same revision of two whole copies, at 0.3 to 0.4 s each. Starting them from a chain's covering query might save 9%, but [a cover with a parent](borrowed-covers.md) complicates recovery.
- A window from the first hop is tested only between neighbours, so each link of a ring of five allows the whole 30 days.
