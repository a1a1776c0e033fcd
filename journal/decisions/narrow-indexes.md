# Narrow indexes, and one region at a time

## The problem

On 250 machines the folded triangle has a share of 9. A cell has three regions over three tiles of 74 million transfers, and the
merchant's cell has 231 million rows. The cross-border triangle adds an amount, and 100 million accounts. A cell may have about 5 GB,
which is 22 bytes a row. It asked for 196, and so was joined out of core.

`CellBenchmark`, among core's tests, joins one such cell without Spark. Its rows have the generator's circles, power law and merchant, though not
its random numbers, and the join order is written down by hand.

```
mvn -q test-compile -pl core -am
java -Xmx7g -XX:+UseTransparentHugePages -cp core/target/classes:core/target/test-classes hypercube.core.shuffle.CellBenchmark 6e9 5e9 2 countries
```

All times here are CPU time on four cores of a machine whose load was 30 to 180 on 32 cores. Equal runs differed by up to a tenth.

## Where the bytes went

| Bytes for a row of the plain triangle | Before | After |
|---|--:|--:|
| Packed tile. An account's number has a range of 40 bits | 10 | 10, or on disk |
| Unpacked columns | 16 | none |
| One index: keys, row numbers, fingerprints | 22 | 11 |
| Its hash table or directory | about 12 | 2 |
| Live for the whole cell, with two indexes of each tile (measured) | 95 | 37 |
| Reserved for that | 196 | 36 |
| Reserved for one region at a time, with the tiles on disk | | 13 |

Half of the old reservation was never used. It counted three indexes for a tile that had two, a hash table for unique keys, and masks that were absent.
The old time went to indexes (about 45%), lookups (18%) and the screening of intersections (23%).

## The roofline

On this machine a cache miss costs 11 ns even in a batch of independent ones, and one core copies 4 GB/s. A row is indexed twice, and each
time about 55 bytes are read or written for it, in about 100 instructions. Then it needs two or three misses and another 100 instructions to
be joined. That makes **about 85 ns a row**, or 2.5 s for a cell on eight cores. We reach about 270.

## The design

- **An index is one array of records.** A column takes the whole bytes that its range needs, which is noted as blocks arrive. Strings of up to
  eight bytes lie in the record. The index is scattered straight from the blocks, so no unpacked copy and no row numbers exist.
- **A directory takes the hash table's place.** It has an `int` for every two rows and no keys. A record's first byte is the length of its key's run.
- **The reservation is the arrays' size**, known before any is made. `IndexCache` reserves each index once, however many atoms share it.
- **All cores join one region, and then the next,** where a whole cell does not fit. Before, each core took a piece of its own in an eighth of the memory.
- **A hub is sorted in place.** The merchant's 13 million rows would have taken 400 MB of scratch space that nobody had reserved.

We did not build 32-bit adjacency lists. Numbering 100 million accounts densely needs a dictionary of 4 to 7 bytes a row and a cache miss for each
key, which on paper is no smaller than 13 bytes and slower. Leaving the hashed bits out of the key would save three bytes, but reading a key would then need a search.

## What each step gained

A tenth of the full cell (23 million rows), whole in memory, warm. *Dense* has 20 rows for a key, as on one machine; the full-size cell has 2.
Every version gave the old kernel's count.

| ns a row | Sparse | Dense |
|---|--:|--:|
| The old kernel | 345 to 450 | 400 to 460 |
| Records. A lookup compares eight rows without a branch | 410 to 515 | |
| A run length in each record, and no stored fingerprints | 400 to 465 | 590 to 660 |
| Fingerprints only for dense keys; both ends of a slot fetched; a repeated key looked up once; partitions read before they are written | 300 to 330 | 470 to 490 |
| The screen says where its first match is, and reads four records at a time | 271 to 274 | 405 to 408 |

The fourth row's changes were timed only together. By the profiles, the search of slots fell from 70 to 32 ns, the scatter from 25 to 14, and the
marking of runs from 20 to 6. That last one had been a stall: a word was read just after a byte within it had been written.

**Wrong guesses.** We expected narrow records to be quicker by themselves, and they were slower: a lookup has two dependent misses where it had
one, and comparing eight rows cost 85 ns a row. We also expected to delete the fingerprints, and dense keys lost a third without them.
**Nearly all of the gain at full size comes from fitting in memory,** and little from a quicker kernel.

## The cell at full size

One cold run each, so the times include about 8 s of compiling.

| Cell | Kernel | Memory | Rows | CPU, s | ns a row | Reserved at the end, MB | Live, MB |
|---|---|---|--:|--:|--:|--:|--:|
| Full, plain | New, region by region | 5 GB | 231 M | 102 | 443 | 3,004 | 3,043 |
| Full, with countries | New, region by region | 5 GB | 331 M | 123 | 370 | 4,174 | 4,199 |
| A third, plain | New, whole | enough | 77 M | 28 | 363 | 2,783 | 2,833 |
| A third, plain | Old, whole | enough | 77 M | 32 | 408 | 15,109 | 7,412 |
| A tenth, plain | Old, out of core | 0.5 GB | 23 M | 46 | 1,988 | | |
| A 20th, countries, random 64-bit accounts | New, whole | enough | 17 M | 11 | 648 | 810 | 836 |
| The same | Old, whole | enough | 17 M | 9 | 559 | 3,333 | 1,700 |

The two kernels agreed wherever both ran. The old one was not run at full size, so those two counts are unchecked. Region by region costs more than
the whole cell does: it reads the tiles from disk, and builds seven indexes in place of six.

**Extrapolated:** the two joins take 225 s of CPU, which is 28 s if eight cores are busy throughout. The old kernel's rate out of core gives 110 to 140 s.
That is the join alone. Scanning, mapping, fetching and the cross-border query's conditions come on top, so the aim of 30 s for both whole queries is not met.
We could not measure how busy eight cores stay. One thread sorts the merchant's rows, and the others may wait for it.

## A piece that one core joined alone

The new memory model changed a plan in the scheduler's simulation, and one of its 3,000 rounds then missed its time limit. Refinement had left a heavy key's whole
cell in one piece, which was one slice on a slow machine while its other cores stood idle. The old plan had the same piece. Such a piece now gets a slice for
every two mean pieces that it holds, up to the number of cores.

## What it costs small cells

The 13 reference queries ran over 2 million transfers on plain Spark with the extension, old and new side by side, and gave the same rows.
This is the CPU time of Java's threads in the fourth run of each.

| Seconds | 01 | 02 | 03 | 04 | 05 | 06 | 07 | 08 | 09 | 10 | 11 | 12 | 13 | All |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Old | 1.40 | 1.85 | 1.61 | 1.63 | 1.78 | 1.15 | 1.10 | 2.43 | 1.22 | 1.68 | 0.79 | 0.85 | 1.13 | 18.6 |
| New | 1.50 | 2.24 | 1.57 | 1.73 | 1.86 | 1.19 | 1.17 | 2.41 | 1.30 | 1.87 | 0.78 | 0.84 | 1.16 | 19.5 |

**They were to be no slower, and they are 5% slower.** Query 02 lost 12 to 21% in four comparisons, and query 10 lost 7 to 19%. First runs lose more: 34.7 s against 29.3.
The profile of those two blames the building of indexes that are sorted by a measure. Whole records are moved three times, the blocks are unpacked more often, and short runs are now sorted too.
A logarithmic digit for amounts, mending only the rows that move, and a quicker unpacking of whole blocks together took 07 from 25% slower to 7%. They did little for 02.
The night's single cells now pack their rows before indexing them, and were not timed.

## Not done

- The kernel is at three times its roofline. A third of its time is indexing, and a quarter is lookups.
- A thread lets passes go first before each slice, but its task keeps its slot in Spark until the join ends.
- An index of more than 2 GiB does not fit an array. The planner then refines the cell, or it is joined out of core.
- The planner takes the columns' widths from a sample, and leaves a fifth to spare. If a region still does not fit, each of its slices is joined out of core, slowly.
- The planner's figures for time were not measured again, and the single cell still allows 80 bytes for a row's index.
