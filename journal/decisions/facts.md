# Facts: what the shards work out once for all queries

**The problem.** On the securities night the reduction alone cost more than DuckDB's whole night. A prototype had gained most from facts: lookups, computed columns
and verdicts that are kept in the shards. So we first asked which queries the reducer spends its time on, by the CPU time in their reports.

All figures are single runs of 200 queries at scale 24, embedded and cold, on 8 to 12 cores of a computer that others kept fully busy. The same build varies by about a tenth.
The securities answers were checked against DuckDB's after the second change and after the last. The converted amounts' were compared with those of the build without facts.

| Reduction, in CPU seconds | Queries | Before | With further keys | With a budget too |
|---|--:|--:|--:|--:|
| Triangles over grouped pairs | 15 | 57.5 | 52.1 | **10.5** |
| Rings | 52 | 37.7 | **16.9** | 16.6 |
| Chains | 28 | 24.1 | **8.7** | 8.3 |
| A trade and its reverse | 13 | 7.1 | **4.6** | 5.3 |
| Joins through a large dimension: mirror trades, wash sales, before news, prearranged | 45 | 37.9 | 44.4 | 43.0 |
| Others | 47 | 12.6 | 11.7 | 11.9 |
| All | 200 | 176.8 | 138.3 | 95.5 |
| The whole night | | 500 | | 425 |

The fifth row's plans did not change, so its difference is the noise.

## Further keys

Half of the rings and chains also join on the instrument, which is a string. The reducer could test a second key only if it was a word, and then as a band, by searching each row's
partners. So these queries were thinned by account, and by instrument in a third copy, but never by both at once. That took up to 56 passes, and left hundreds of thousands of rows.

| Option | |
|---|---|
| A copy by each composite key | Reasoned. Securities would need five copies of its trades, and the layout is already a fifth of the night |
| **A digest of the other shared columns, in a Bloom filter for each batch of keys** | Built. Rings fell from 20 passes to 11, and chains from 20 to 12. The filter takes 8 to 16 KB |
| The digest only as a band | Measured at unions, which at first had no filter. One lookup of 10 million rows took 7 s, and takes under 1.3 s now |

A string counts by 16 bits of its hash, which the shard keeps in two bytes a row. The digest is the same with and without that fact, so the survivors do not depend on what is cached.
Once the digest tests the instrument, the link by instrument only costs transfers. It is dropped where another link between the same atoms has eight times the keys.
Links with as many keys both stay, since a hub's rows are thinned only in the other copy.

## A budget for witnesses

A grouping that several hops read is a stage, and is first thinned by semi-joins among its readers. Under `HAVING count(*) > 1` those cannot see the one selective condition. They took 37 passes
and 7 s to save part of a grouping that costs 0.3 s. Such semi-joins may now visit twice as many rows as the grouping has, and get no covering query.

## Looked-up and computed values

A bound such as `b.usd BETWEEN a.usd * 0.95 AND a.usd` was invisible to the reducer if `usd` was an amount times a rate: the rate is of another atom, and the product is not linear.
The scan graph now restates a column of a small table as a value of the row that looks it up, also after a left join, and makes a term of each part that is not linear. The members
compute such a term once in every copy, with the vector kernels, and keep it as one more packed column. The plan above is unchanged, so a fact can only thin rows.

No night in bench/ has such bounds over a plain lookup, so we wrote 24 rings and chains over the layered night's movements, with dollars from `fx_rates`. They need two facts.

| 24 queries with converted amounts | Without | With |
|---|--:|--:|
| Reduction, CPU seconds | 25.5 | 15.6 and 16.4 |
| Survivors | 25.3 million | 2.2 million |
| Making the two facts, by the profile | | about 13 |
| The whole night, of which about half is the layout | 162 | 154 and 151 |

So a query gains about 0.9 s, and a fact costs about 6.5 s, or 135 ns for each row and copy on that busy computer. One is made only for eight queries or more.

| Option | |
|---|---|
| A fact for every filter on a looked-up value too | Measured on 38 layered queries with `usd >= 400` or a check of the fee. Survivors fell by a seventh, the reduction did not get cheaper, and the night took 357 s for 248, though under a heavier load. Now a filter counts only if it passes a fifth of the sample at most, so those queries make no fact, and took 230 s |
| Compute the column in the layout's scan | Reasoned. It would give copies by computed keys for nothing. But a table's shards would depend on another table's version, and could not be carried over to the next layout |
| Make it in each shard on first use, as verdicts are | Reasoned. The planner must know beforehand that no row fails, and needs the extremes |
| Keep a wide decimal as a double | Reasoned. It takes 8 bytes, and ranges need exact words. It is rounded to six places instead, which a linear form already allows for. An exact filter may not use a rounded fact |

Two joins with the same condition are different terms until the fact is known to exist. Otherwise `p.rate - q.rate` would cancel, although the two partners may differ.

## Ranges

Nearly every query has its own period, so no verdict is shared, and a scan unpacked every row's time. After six scans a shard's column gets a sketch: a byte for each row, which names
one of 128 buckets. Eight rows are compared in one word, and only the rows of the two end buckets are read. A revision that will reach most keys now scans its other atoms' ranges first.

In two runs back to back, the securities reduction took 101.5 s without these and 91.3 s with them, including the making. The whole night's 442 s did not change measurably.
The first form searched each row's bucket by itself, and its making was a seventh of the rings' reduction. The end buckets cost three times the comparison, in cache misses, and are now read from a list.
With both mended, the reduction took 79.2 s and the night 406 s, against 176.8 and 500 at the start.

## Against the roofline

| Nanoseconds for each row of the main table and query | |
|---|--:|
| What a full-size night of 300 s allows, for everything | 30 |
| Securities' reduction, before | 37 |
| Now | 16 |
| Its rings and chains, before and now | 32, 11 |
| Reading a byte of each row at 5 GB/s, for three hops | 0.6 |
| Visiting a fifth of the rows in each of three hops, at about 8 ns | 5 |

## Not built

- **Lookups in large tables** ([built later](lookups-in-shards.md)), by the copy that has their key and then to the twins. They are now nearly half of securities' reduction, and a tenth of that night. We put the gain at 4% of a night of 1,000 queries, after about 4 s for each fact.
- **A copy by a computed or looked-up key,** as rings among accounts' owners need. Those are still folded only after the reduction (`HopLookups`).
- **Facts that the query itself reads,** and a bitmap of duplicates. The layered night's time is mostly in stages and their layouts: its reduction was 230 of 1,973 s, with a heap too small for the layout.
- Covering queries use no facts, and facts are not carried over to the next version's layout.

## Verdicts by bytes

The cache of filters' verdicts held 32 filters, whatever their size. It now has a budget of bytes, which it shares with the strings' hashes. It was not timed by itself: filters were under 4% of the profile.

## The choice of keys

A composite key was dropped if any query used one of its columns alone, on that table. Its partner kept the composite key, so the two had no link. Now the largest table of a meeting decides,
its partners follow, and the uses count for the part that serves them. A part serves only if it has a quarter as many uses. The securities night's layout did not change. One query of the cards night,
which read its files at 250 machines, is now reduced.

## Wrong guesses

- We expected lookups to be the largest item of securities, as in the prototype. They are a fifth of its reduction. A third was a reduction that should not have run.
- The first budget did nothing for a query with `NOT EXISTS`. Its other lookup had no limit, and the limits were added up.
