# Joins and stages on nights that nobody has tuned for

**The problem.** Cold at scale 24, the nights that we had studied took 1.5 to 1.8 times DuckDB's time, and the one that nobody had studied 5.2 times. That one stayed unread.
Instead we wrote 66 queries over two new schemas before reading the engine, and then 25 about rings and chains: the `cards` night. Those whose numbers are divisible by 3 were held out.
Another 24, called x below, were written to provoke cliffs, and are not kept.

Figures are CPU seconds of the process without most of the JIT compiler's, one query at a time on 4 cores of a busy computer, with 4 million rows in the largest tables (`--scale 8`).
Each is one run. Builds differ in several changes, so a gain is put down to the change whose operator left the profile. A figure with * is a query's first run, which has about 1 s of warming up.
Every answer that came equals DuckDB's.

Most queries were within twice DuckDB's time. Two of the first 45 took 60% of ours. So we looked for cliffs, and not for constants.

| Cause | Cure | Query | Before | After | DuckDB |
|---|---|---|--:|--:|--:|
| `NOT IN` under `OR`, and `owner IN (x, y, z)` in a `NOT EXISTS`, tested every pair | An index for each alternative key (`ImpliedKeys`) | c13 | over 96 | 1.0 | 0.9 |
| | | r01 | over 15 | 1.8 | 7.0 |
| A hop's keys or amount come from lookups, so no atom had both of its ends | The lookups first, and one atom for the hop (`HopLookups`) | r02 | over 27 | 2.6 | 1.1 |
| | | k31 | 77 | 19 | 17.5 |
| | | r10 | 6.8 | 2.0 | 1.3 |
| | The same, once a list of `VALUES` counted as a lookup | x14 | 7.0* | 2.8* | 0.4 |
| A hunt's rings were found again for each reader | A stage (`PathSteps`) | r07 | 4.8 | 2.1* | 6.5 |
| So were groups by `least` and `greatest` | A stage | x08 | 7.0* | 4.6* | 1.0 |
| A recursion grouped its edges at every level | A stage | x23 | 6.7* | 2.9* | 0.5 |
| One self-join that was hardly thinned sent the whole query back to Parquet | On one machine, weigh the survivors against the files | x06 | 16.9* | 4.8* | 3.8 |
| An exchange above `row_number()` or a floating sum needs checksums, and moved rows | A checksum of the rows in a block, on one machine | c34 | 9.4 | 6.4 | 5.4 |
| 120 groups were taken for 3.6 million rows, so the other side was exchanged | Sides are sized by the estimate's bounds, and by columns' values | c05 | 3.0 | 2.5 | 0.6 |

Not timed by themselves: kernels for a block's keys, filters and conditions; bands of differences; a table only for a short probe input's keys; grouping a correlated aggregate by its
computed key (x05 spent 116 s on the pairs that this avoids); and ruling out overflows of decimals, so that more steps may be thinned or shared.

## The held-out queries

They were run once with all the cures, each for its first time, and never with none, so the gain on them is not known. All 29 answers were right. Without the first, which waited for the layout, they took 140 s, and DuckDB 44.
One of them, k03, took 51 s, so the others are at 2.1 times DuckDB's time. Nine are over 3 times DuckDB's time plus 1 s, some by less than their warming up. The cures carried over
where their causes recur: an outer join on `OR` (r09) took 0.3 s, and DuckDB 0.8.

## Options

| For hops with lookups | |
|---|---|
| Make the hop a stage, lay it out and reduce it | Reasoned. Its bounds would thin it, but laying out cost about 0.7 µs for each row and copy |
| Probe pairwise through shared tables, as DuckDB does | Reasoned. It gives up the multiway join on hubs, and the tables' memory is not reserved |
| **Fold after the reduction, where the counts are known** | Built. A well-reduced query keeps its plan and its exact estimate. A cluster does not fold, for the reason in [vector-joins.md](../decisions/vector-joins.md#why-blocks-stay-multiway-on-a-cluster) |

For `NOT IN`, a rewrite into three joins would read the list three times, and serve nothing else. "Equal or unknown" is an OR of three keys, so one mechanism serves it, `IN` lists and
OR in every kind of join. A row's candidates are merged in the table's order, so the result's order depends neither on the indexes nor on spilling.

## Wrong guesses

- Folding first did nothing for k31. The reduction had kept over 70% of the rows, so its plan was thrown away for the files.
- Folding brought a wrong answer, which another person's fuzzing found. A single cell took a source's columns by position, and a source beside a folded hop could have more than were scanned.
- We took x05's time for that of a huge ring, and gave the cell's conditions kernels. The ring had 115,000 rows. The time went to Spark's decorrelation of `CAST(ts AS DATE) = outer`.
- A median counted as an arbitrary choice, so two medians in a query had their scans read Parquet. Mending that, and copying the groups, took k11's exchanges from 8 million rows to 10,000, but hardly
  changed its time.

## What is left

The first, third, fourth and fifth of these were taken up in [large-sides.md](../decisions/large-sides.md).

- **The night as a whole.** With 12 million rows on 32 cores, it was stopped unfinished at 100 s in all three runs, after 2,100 CPU seconds; about a quarter of the queries had hit a timeout of 50 s. The figures
  above predict about half of that CPU time. An earlier build, without the new stages, had used 2,300. The cause is not known.
- **Semi-joins whose searches are long.** k03 spends 46 s in `BandSemiJoin` to drop half of its rows. Its keys have hundreds of rows, and each row may try 256 partners. A budget for each key, as `markPairs` has,
  would cap that. It was not built, since it might thin the varied night's hubs less, and that was not measured.
- A stage of millions of rows is laid out even where one join would read it: k08 takes 9 to 11 s, and DuckDB 2.
- A choice of keys whose right side is too large to copy is left to Spark's planner, which may broadcast the left side and test every pair.
- `INTERSECT`, `EXCEPT` and other null-safe joins do not run in the shards (c16: 4.0 s and 0.5). Keys that are structs are Spark's (k17: 7 s and 1.1).
- Two floating averages of one column by one key count as one sum written twice, whatever their filters, and read Parquet (x09: 2.5 s and 0.5).
- A cell's tuples still leave it row by row.
