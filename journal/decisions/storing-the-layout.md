# Storing the layout

## The problem

The layout lay on the heap, at 64 bytes for each transfer. So 96 million transfers did not fit a machine of 16 GiB, and such a night was not reduced at all. The layered
night's payments have 14 columns, string keys and three copies, and took 226 bytes each. While a layout was built, every block that a member had received waited on its heap too, uncounted.

All figures are from one machine that was overloaded two to six times over, so they are CPU times, and rough.

## Compression that keeps random access

A reduction reads rows here and there, so any row must be found in constant time. That rules out delta coding and general compressors, and leaves these.

| Form | For |
|---|---|
| Bit-packing from the least word, in the largest step that divides all distances | All numbers, and the indexes of groups and twins. A time in whole seconds takes 24 bits where it took 48 |
| One value for each run, found by a rank in two bits a row | The key, and whatever depends on it |
| A dictionary for each shard | Strings that recur |
| No offsets | Strings of one length |

We first meant to read a key column from the groups' keys. But a string's key is a hash, NULL shares a group with 0, and a collation puts different strings in one group. Runs need to know none of that.

| For each row of the table, on two threads | Bytes before | After | Core-ns to scan and to build, before | After |
|---|--:|--:|--:|--:|
| 6 million transfers, two copies | 64 | 41 | 120 + 620 | 115 + 460 to 640 |
| 2 million payments, three copies | 226 | 105 | 690 + 3,000 | 470 + 1,900 |

A larger table repeats fewer receivers in a shard. The whole layered layout is forecast at 6.1 GB at scale 24. That of the varied night takes 1.17 GB at 24 million transfers, against 1.82 before and a forecast of 1.26.

Three things made building quicker. The radix sort takes two passes over the leading digits and then sorts the few ties, where it took six passes for a hash. Short strings are copied and compared as words.
And no `UTF8String` is made for a value, since its constructor was half of the scan's profile. The profile is now flat, at about 45 ns for each value of each copy. Shards a quarter the size were no quicker, and an eighth larger.

## Heap first, then mapped files

| 50 varied queries at 24 million transfers, two runs each | Core-seconds of reduction |
|---|--:|
| On the heap, in whole bytes, as before | 54.6, 53.5 |
| On the heap, compressed | 54.7, 53.3 |
| All in mapped files, compressed | 50.8, 49.6 |

We had expected to pay for both compression and mapping, and paid for neither. Files alone would have been the simpler mechanism, and we still keep shards on the heap while Spark grants it. That is reasoned, not measured:
the heap grows to three fifths of the machine in any case, so on 16 GiB files alone would compete for the other 5 GB, and on a slow disk the kernel would throttle a building that memory could have held.
The price is one branch in `StoredBytes`.

Rows that wait for their shard to be built go the same way, to the heap or to a file. The other copies are sent one at a time from the packed first copy, so at most one copy of each table waits.

## Freeing a mapping

Java 17 can unmap a file only by force, after which a late reader crashes the process or reads another file's bytes. Leaving it to the collector is safe, but keeps the disk full for an unknown time.
So readers are counted, the last one cuts the files to nothing and deletes them, and the collector unmaps what is by then empty. Files are written by ordinary calls and mapped afterwards,
so a full disk is an exception. They lie among Spark's scratch files, and are swept with those after a crash.

## Filters by entry

A predicate over columns with few values is evaluated once for each combination of them in a shard. If that raises an error, rows are evaluated one by one as before, so only a row that reaches the predicate can fail a query.

| Core-ns for a row of a scan | Before | After |
|---|--:|--:|
| A range of time | 1.5 | 1.5 |
| `lower(status) = 'settled'`, for the first query | 119 | 2.6 |
| The same, for later ones | 3.4 | 0.03 |

## On 8 cores with the heap of a 16 GiB machine

One cold run each, of 50 varied queries without the unfiltered triangles. Other work shared those cores. The page cache was not limited, but the process with its mapped files stayed under 13 GiB.

| Transfers | Seconds | Core-seconds | The layout | Most scratch space | The tables in the store |
|--:|--:|--:|--:|--:|--:|
| 24 million | 40 | 147 | 1.17 GB | None | 0.5 GB |
| 96 million | 113 | 382 | 4.75 GB | 1.7 GB | 2.0 GB |

The answers were checked against DuckDB's only at 24 million. With the same heap, the layered night's layout at scale 24 took about 110 core-seconds and 2.1 GB of scratch space.

## What is left

- The other end of a payment is the largest column, at up to 18 bytes. Packing strings by their alphabet would about halve it.
- Every copy has every column, though a copy by a unique key serves few queries.
- Which shards get the heap is decided by the order of building, and not by use.
- The forecast of the number of keys is an estimate, which can be low. A layout that outgrows it takes more disk, and fails only if there is none.
