# Keeping which keys repeat

**The problem.** At scale 4, a profile of 150 layered queries is flat: no operator has over 10% of the executors' 81 CPU seconds. At scale 12, four of 100 queries moved 14 to 17 million rows each, and no
other over 2.5 million. Two of them ran alone for the night's last 35 s. All four keep the latest version of each payment, by `row_number() = 1` within its number. No join or bound can thin such a
window, since a row's fate depends on rows that have other accounts. So a month of the table was sorted, stored as a stage and laid out again, to drop one row in a hundred.

| Option | |
|---|---|
| Keep the stage for the night | Each query filters before it ranks, and by other dates |
| A column of the layout that marks the duplicates | It needs a copy by that key and a pass to the other copies. It cannot serve a union of two tables, or a scan of files |
| Guess that the key is nearly unique, and find the repeats when the query runs | A ranking within an account would lose its place in the shards for nothing |
| **A Bloom filter of the keys that repeat in the whole table, and a union of the lone rows with a window over the others** | Built. Any superset of the keys gives the right answer, under any filter. The reducer already thins a union of a table and a stage |

Only the last was built. The filter belongs to snapshots, so versions, appends, settings and moved shards need no code. Its verdicts become a bitmap in each shard, as those of any filter do.
Only a query that is being run may look for the keys. So a query that is checked before the keys are known is planned again when it runs.

## Measured

The nine such queries of `layered.py OUT 100 11`, as a cold night of their own at scale 12, with a heap of 9 GB. Figures are CPU seconds from async-profiler, and include finding the keys.
Each is one run, on four cores of a computer with five to seven times too much to do, so wall times are left out. The builds also differ in other changes, among them those in the last section.
All three gave the same answers.

| | Tasks | Reductions | Collector and other JVM threads | Whole process |
|---|--:|--:|--:|--:|
| Before | 106 | 15 | 36 | 341 |
| The split alone | 141 | 10 | 50 | 375 |
| With the two cures below | 32 | 13 | 13 | 218 |

The split alone was worse, because of three queries.

- Two rings had never had a stage. `ReadersGuards` took `UNBOUNDED PRECEDING` for an expression that may fail, so a window was not shared if an `EXISTS` screened all its readers. Each hop read the files.
  We first blamed Spark's runtime Bloom filters, which are off. Each ring now moves 0.16 million rows, and moved 18.2 million. That cure was not timed without the split.
- A chain over daily pairs lost its stage, since the two branches looked like a self-join. It has it again, and gains nothing in rows: the pairs are the whole month anyway.

## What is left

- No table of over 200 million rows uses it, also [on a cluster](probes-on-clusters.md). At 6 billion rows the filter would take 72 MB.
- Testing the filter is a third of those reductions' time, since the lone rows and the others are two predicates, in each copy. A long night pays that again whenever one drops out of the 32 cached predicates.
- The readers' witnesses thin the small stage by at most a sixth, and cost a second reduction.
- A row's partner in a lookup, and computed columns, are still not kept. Probes took 2 to 6% of the executors' time on the layered and marketplace nights.

## Smaller changes from the same profiles

None was timed by itself. The figure is what the replaced code took, of the executors' CPU seconds.

| Change | Before |
|---|---|
| One shard in a mapped file made an executor pack and unpack the survivors of all its shards. Now only those in files are | 15 of 192, at scale 12 in a heap of 5 GB |
| A reduction tests its filters by kernels | 5 of 192 |
| A sort within keys reads only the keys of a batch, and copies no row. Strings with one location are not compared | 4.7 of 81, at scale 4 |
| Strings of up to 32 bytes are copied and compared as words, and a large heap's are fetched ahead | About 5 of 81 |
| A wide decimal becomes a double by one division, and not through text | Not seen on these nights |

Before all this, the 100 queries at scale 12 completed in a heap of 5 GB, with a fifth of the CPU time in the collector and other JVM threads. Their scratch space was not measured.
