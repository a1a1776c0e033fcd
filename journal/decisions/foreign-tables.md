# A night over tables that others keep

A night over an Iceberg catalog said "No layout", and took 130 s against 39 on the store. Only a table with the property `hypercube.snapshot` could be laid out, and
nothing held another table still from one query to the next.

## How such a table reaches the layout

| Option | Verdict |
|---|---|
| Teach `TableSnapshot` each format's relation | Rejected by reading. Iceberg removes a partition filter or an aggregate from the plan once its scan has taken it, so survivors put in the scan's place would escape it. Delta's deleted rows are a filter that the planner adds, which our scan would skip as a hint |
| Read the formats' files ourselves | Rejected: we would have to implement equality deletes, deletion vectors and column mapping |
| Wrap the relation in a table of our own, whose scan is a leaf that runs the format's plan | Chosen. No line of the layout, the reduction or the operators changed |

100 varied queries over 6 million transfers, embedded on 4 cores, with Iceberg's Hadoop catalog on the local disk, in turn:

| Run | Store, wall s | Iceberg, wall s | Store, CPU s | Iceberg, CPU s |
|---|--:|--:|--:|--:|
| 1 | 30.7 | 32.2 | 115 | 121 |
| 2; other work took the cores during Iceberg's | 31.5 | 45.1 | 119 | 122 |
| 3; and during both | 86.2 | 90.0 | 130 | 136 |

Both shuffled the same rows, and the first runs' 100 answers were equal. Delta and tables with many deletes were not timed.

Later, 60 varied queries over 3 million transfers ran cold from a REST catalog on SeaweedFS, with the installed `hypercube` command. Server and engine shared 2 cores of a very busy machine.

| Installed from | Store, wall s | Catalog, wall s | Store, CPU s | Catalog, CPU s |
|---|--:|--:|--:|--:|
| The wheel. SeaweedFS kept a core busy throughout, also while nobody called it; we do not know why | 51.2, 50.5, 51.1 | 58.6, 56.1, 58.2 | 65, 66, 65 | 75, 71, 74 |
| A git URL, at a later commit. SeaweedFS took 2 s of each night | 35.8, 33.4, 36.0 | 39.2, 42.1, 44.4 | 66, 63, 64 | 72, 74, 79 |

That is 1.13 and 1.19 times as long, and the worst pair has 1.26. The second row's six nights gave the same 60 answers. DuckDB gave 51 of them within 8 s each, and those match.

## Pins

Pinning all tables first would need every query analysed before the first runs. So a table is pinned when it is first named, and its pin is written to the night's folder before it is used.

- We guessed that a snapshot's id would do for Iceberg. But time travel reads a snapshot with the columns that it was written with, and a rename makes no snapshot. After two columns
  have swapped names, the night would have read the wrong one. Such a table, and an empty one, are pinned by the metadata file.
- Spark keeps only what a path's wildcards matched. A new file would have changed the table's name, and so given it a second pin. A rule now keeps the written path.
- A Parquet file can be written anew under its name, and Spark would read the new one up to the old length. Each task compares the size and the time.
- The first pins held partition values as Spark's binary rows, and any URL. But an analyst can write to their night's folder, and could have named another's files. Values are text now, and files must lie below the path that the query names.
- Both formats are called by reflection, since the site chooses their versions and their class loader.

## Results in S3

Writing the report last is not enough. Readers ignore it, and two attempts would mix their files. One conditional write therefore chooses a draft, and anybody may then copy it. The first
file is a line of text until the others are there. A large result is copied twice within the store, which a list of the tasks' files in the choice would halve.

## What only a real PySpark showed

- The store could not be opened without Iceberg's jar, even to find it empty.
- Kryo, which many sites set, cannot write a record.
- PySpark without Connect sends an empty list of parameters, which hid `EXPLAIN ANALYZE` from our parser.
- Dynamic allocation starts no executor until a task waits. Our first cure ran a task and waited for it. After all executors were killed, that hung in two runs of two: tasks that waited for
  their survivors took every new slot. We now wait for the executor instead. A night of 45 queries then began with no executor, lost one, then all, then one more, and gave DuckDB's answers. That was one run, and no test repeats it.
  A second run had a stock Connect server on a standalone cluster, the jar from `--packages`, and executors that left after 3 idle seconds. Five more were killed, three of them at once, and all 60 answers equalled the store's.
