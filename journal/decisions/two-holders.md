# Two holders for each shard, and reductions that change between them

## The problem

[At full size](../measurements/the-full-night.md) the reductions ran at 0.38 of the machines' speed. Every pass waits for every machine, among 250 some were always at a quarter to a half of their speed, and moving their shards took 14 to 30 s, by when others were slow.
A loss cost as much again: the lost shards were built from the files, and 460 reductions in flight began anew.

A replay of that run had promised only a quarter more from spare copies. It took the pace for the least speed over share at each moment, and so left out that queues smooth short spells. **That was our first wrong guess.**

## The options, in a model

The model simulates the passes and their queues on 250 machines, with speeds that are drawn to fit the run's, and 228,000 CPU seconds of work. It has no network, memory or relays. Each figure is the range of three seeds, in seconds. With no slow machine it takes 141.

| Without a loss | In flight | Seconds |
|---|--:|--:|
| Shards move in 22 s, as before | 560 | 254 to 334 |
| Four groups of machines, each with a whole layout | 560 | 208 to 257 |
| Two holders, chosen when a reduction begins | 160 | 178 to 205 |
| Two holders, chosen before each pass | 160 | 146 to 150 |
| The same, but a choice takes effect two passes later, as built | 160 | 155 to 161 |

So **changing holders between passes is worth a fifth,** and makes the window's size matter far less. We built that from the start, since it decides who knows a reduction's placement: its members, and the gateway only at the end.

| The balancer, with 190 in flight | Seconds | Shards that change holders each second, of 4,000 |
|---|--:|--:|
| A queue counts beside 5 s of coming work; a move must gain 5% | 154 to 161 | 62 |
| 5 s; 10% | 158 to 163 | 41 |
| 5 s; 20% | 167 to 172 | 21 |
| 10 s; 10% | 166 to 172 | 32 |
| 2 s; 10% | 148 to 155 | 75 |

We took 2.5 s and 10%. A move costs nothing in the model, but a real deputy must work out its verdicts anew.

## A loss, and the second wrong guess

We expected a small window to be what makes a loss cheap. With a loss at half of the results and a pause of 4 s, the model says that the order of the passes matters more.
An executor ran the reduction that had had least, up to a second of its time. So the window filled with long reductions that had each had that second, and a loss destroyed them all.

| Seconds, and thousands of CPU seconds destroyed | Least first up to 1 s | Up to 0.25 s | Up to 0.1 s |
|---|--:|--:|--:|
| 128 in flight | 187 to 192; 31 | 175 to 182; 11 | 175 to 182; 6 |
| 211 | 191 to 194; 37 | 172 to 175; 19 | 169 to 173; 10 |
| 300 | 192 to 205; 41 | 173 to 184; 28 | **165 to 169; 14** |
| 560 | | | 164 to 172; 26 |
| 560, and shards that move in 22 s | 369 to 445; 53 | | 344 to 401; 31 |

A batch's reduction now goes behind the older ones once it has had 0.1 s of an executor, and the window stops at 294 on 2,000 cores. An analyst's query keeps its earlier place.
The price is paid by reductions that cannot change holders. If none could, this order and window would take 267 to 308 s, and the earlier order with 160 in flight 216 to 259. The varied night has few of those, but a night of stages may have many.

## What was built

| Question | Choice | Why not otherwise |
|---|---|---|
| How do live rows reach the other holder? | All members learn of a placement one pass ahead, in the counts that they add up anyway. Verdicts then go to the new holder, and the live rows beside them | Handing over before a pass would act one pass sooner, but put a barrier in front of it |
| How fast is a member? | Its time in each pass, against the mean of all members for as many shards in that same pass | Time for each shard is no longer comparable, since a saturated member runs the quick passes first. CPU time misses a host that shares a core |
| Can a member have no shard? | No. It keeps one, by which its recovery shows | It is in every step's tally in any case |
| How are spares sent? | As one more layout, whose owners are the deputies and to which every shard is shipped. It needed no new code for the transfer | We thought that using each spare as it arrives would gain little, since those that matter come from slow machines. **That was our third wrong guess:** at full size the very slowest held up the spares of all |
| When? | Once passes have taken 20 ns for each of the layout's rows, a guess at what sending costs. In a night that is within seconds | A standing layout is replaced at every merge, and may never be queried |
| Who is a deputy? | The member in another rack that has fewest of this owner's shards, and then fewest in all. It stays the deputy across generations | Rendezvous hashing, which chose the deputies of covering queries, would give a member 16 ± 4 spares, and some of them nearly twice the memory |
| Where are they kept? | They are sent only if the layout fits the heaps twice | In files they would take the page cache from the layout's own |
| A reduction that is run again after a loss | Stays where the first run ended | Its query's tasks would have to fetch every shard that had changed holders, which its estimate has no room for |
| An executor that a grid finds crawling | Still leaves the layout for a minute, which now moves nothing | Even with one shard it would hold up every tally |

**Spares are neither saved nor merged.** Merging them means sending each added row to two members, and proving that both come out alike. Sending them again costs what the last table says, in the background, and only if the new version is used.

A loss still has each fact made again, and begins the reductions in flight anew. Resuming one with all rows of the lost shards alive would be safe, but it would keep other rows than a later run of it, and tasks rely on their being the same.

## What it gained

| [The local yardstick](../measurements/the-local-yardstick.md), 26 executors and 104 million transfers, three seeds in turn | Pace | Seconds | Executors' CPU seconds |
|---|--:|--:|--:|
| `03198fe9` | 0.455, 0.408, 0.376 | 91, 94, 125 | 1,076, 998, 1,222 |
| `b970c1fa`: two holders, without the new order or the work on passes | 0.540, 0.519, 0.457 | 81, 75, 75 | 1,133, 1,008, 894 |

That is **1.27 times the pace, where we wanted 1.5** and the model promised 1.8. It ran on a quiet 32-core machine, and 6 answers were checked in each run.
There the old build moves its shards in a second, and not in 22. The median executor had no queue, so the 30 to 64 queries in flight may be too few for executors of one core. That was not tried.
One later run of `ebc35bdb`, with seed 2, took 60 s at a pace of 0.543. It was on another machine and not in turn with the old build. The new order and the spares were never timed each by itself.

On even machines no night lost over 5%. These are the seconds of `bench/run race --small --peers`, three times in turn on the quiet machine, with all of this round's changes. Spares were sent in every night of the new build, and the 10 checked answers of each were right.

| Night | `03198fe9` | `ebc35bdb` | Ratio of the medians | The same for CPU time | Sending the spares, s |
|---|--:|--:|--:|--:|--:|
| Varied | 45.1, 39.0, 35.4 | 34.5, 33.3, 32.9 | 0.85 | 0.85 | 2 to 3 |
| Securities | 53.2, 48.6, 48.1 | 49.4, 48.8, 49.9 | 1.02 | 1.02 | 4 to 5 |
| Layered | 134.2, 117.5, 122.3 | 113.9, 117.9, 120.9 | 0.96 | 0.96 | 7 to 10 |
| Unseen | 62.3, 63.1, 65.6 | 67.1, 64.9, 64.2 | 1.03 | 1.05 | 5 to 6 |

The host disturbed the old build's first round. Without that round the ratios are 0.89, 1.02, 1.00 and 1.00. The standard size was not timed.

[At full size](../measurements/the-second-full-night.md) no executor had a queue once the spares were there, and a loss cost 6 s and no row. But the spares came only after the covering queries had nearly ended, and then the gateway set the pace.

| What the spares cost at full size | |
|---|---|
| Memory | The layout's size again, on the heaps: about 1.3 GB for each machine by arithmetic. On the yardstick the computer's peak rose by 13 to 16 GB of 66 |
| Disk | None, unless other work holds the heap when they arrive |
| Traffic | The same bytes once, about 8% of the night's 3,778 GB, and 14.1 billion rows in `layout_rows`. After a loss, 32 shards |
| Time, in the background | 112 s. It was 27 s on 5 machines with as many rows each, and 4 to 5 s on the yardstick |
