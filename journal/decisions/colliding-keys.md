# Keys that collide

An audit found that loading 200,000 strings with one Java hash code took 80 s. Parquet's dictionary writers probe linearly under a
fixed hash, so equal hashes make them quadratic. We looked for the same in every type, and in every hash table of our own.

## Parquet's dictionaries

`CollidingValuesTest` writes 65,536 different values, four times each. These are CPU seconds of one warm run on a busy machine.

| Type | Parquet's, ordinary | Parquet's, colliding | Ours, ordinary | Ours, colliding |
|---|--:|--:|--:|--:|
| `STRING` | 0.16 | 61 | 0.17 | 0.56 |
| `DECIMAL(38, 0)` | 0.13 | 123 | 0.14 | 0.50 |
| `BIGINT` | 0.04 | 14 | 0.03 | 0.18 |
| `DOUBLE` | 0.11 | 24 | 0.06 | 0.06 |
| `INT` | 0.09 | 10 | 0.03 | 0.05 |
| `FLOAT` | 0.06 | 14 | 0.04 | 0.07 |

| Option, the first three only reasoned about | |
|---|---|
| No dictionaries | Every ordinary table pays, in size and in scans |
| Smaller dictionaries | Each value still costs as many probes as the dictionary has entries |
| Wrap strings in a better hash | Leaves the numbers |
| **Our own dictionary over `HashMap`**, which keeps colliding keys in a tree | Logarithmic at worst, needs no secret, and writes the same bytes as Parquet's |

The audit's load now takes 8.2 s from a cold start, where a load of one row takes 7.4 s.

Loads and results share that writer. Parquet's builder has no method to pass its factory on, so one private field is read by reflection.
`df.write.parquet` uses Spark's own writer, which we cannot reach; the option `parquet.enable.dictionary=false` avoids the problem there.

## The join's tables

Our hashes scramble every bit, so no natural pattern of keys collides. But they are fixed and easy to invert. With a million keys
made that way, building an index and numbering a split's rows each ran past a limit of 60 s. Routing must be the same on every
machine, so those hashes stay; only the slot within a table now depends on a secret of the process (`WordHash.slot`).

`KeyHashTable` is the kernel's hottest table, and takes its slots from the keys' high bits so that each partition fills its own section.
Warm, the best of 12 runs in each of three JVMs, with 4 million rows:

| Option | Nanoseconds for a lookup |
|---|--:|
| As it was | 38 to 43 |
| The secret always, with sections sized by their keys | 63 to 78 |
| **The secret only once a key lies over 128 slots from its home** | 40 to 42 |

We had guessed that two more multiplications would vanish behind the cache miss. They did not.

**What remains.** Rows of several columns, or strings, can be made to share all 64 bits of their hash. The two tables that compare
such rows, in `PartialAggregator` and `InputChunk`, are bounded in size, so that costs a large constant and no more. As join keys they act like one heavy
key, which whoever writes the data can make anyway. Spark's own aggregates and joins are as Spark has them.
