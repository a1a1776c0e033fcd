# Facts: what the shards work out once for all queries

**The problem.** On the securities night the reduction alone cost more than DuckDB's whole night. A prototype had gained most from facts: lookups, computed columns
and verdicts that are kept in the shards. So we first asked which queries the reducer spends its time on, by the CPU time in their reports.

All figures are single runs of 200 queries at scale 24, embedded and cold, on 8 to 12 cores of a computer that others kept fully busy. The same build varies by about a tenth.
Every answer equals DuckDB's.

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

## Verdicts by bytes

The cache of filters' verdicts held 32 filters, whatever their size. It now has a budget of bytes, which it shares with the strings' hashes. It was not timed by itself: filters were under 4% of the profile.

## The choice of keys

A composite key was dropped if any query used one of its columns alone, on that table. Its partner kept the composite key, so the two had no link. Now the largest table of a meeting decides,
its partners follow, and the uses count for the part that serves them. A part serves only if it has a quarter as many uses. The securities night's layout did not change. One query of the cards night,
which read its files at 250 machines, is now reduced.

## Wrong guesses

- We expected lookups to be the largest item of securities, as in the prototype. They are a fifth of its reduction. A third was a reduction that should not have run.
- The first budget did nothing for a query with `NOT EXISTS`. Its other lookup had no limit, and the limits were added up.
