# Trying to break the last day's work

A tester who wrote none of it read the diffs, and ran them with new inputs.

| What | How | Found |
|---|---|---|
| [A replaced table's names prove a header](../decisions/csv-header-by-form.md) | Loads in the order in which a user would mend a table, and 112 variants of two files, each over a table with their names | **A lost row.** After `user,owner` was taken for a header, a load with `--columns` dropped that line without a note, where it used to be refused. Fixed |
| [Whole writes](../decisions/publishing-files.md) | About 100 reads beside stock Spark: Parquet, CSV and JSON by both kinds of source, wildcards, a catalog's partitions, a cache and a stream. Not Delta | Nothing |
| Kept plans and replaced functions | 48 statements and DataFrames, with a call or with its value written out, and again after the function was replaced | No wrong answer. See below |
| [Searching in place](../decisions/searching-in-place.md) | 175 random graphs of up to 72,000 transfers, 32 of them on two executors. Each ran with and without further transfers that no search meets, which move the point where it outgrows the driver. The judge was a search by lengths, written anew | Nothing. Both runs gave the same paths, within the estimate's rows and rounds |
| Ctrl-C on a dumb terminal | 1,000 abandoned `DELETE`s, half a line, and a running query | Nothing |
| Saved shards, and executors' ids | Only read, and their tests shaken | Nothing |

**Left open.** If a function's value is folded away, the plan gets a filter on top as its mark. In one case, that kept a DataFrame from being sorted by an aggregate that it does not select.
It fails with `UNRESOLVED_COLUMN`, and selecting the aggregate avoids that.

**The new tests** were read for chance, and those with threads or processes were shaken one to six times. None failed.
`ArbitraryChoicesTest.andOutlivesAnExecutor` does fail by construction: one RDD is kept, and no shuffle has read it when its holder dies. A copy of it failed 7 times of 7, also with one partition and after garbage collections.
It had come to check only the number of rows, and now checks each id again.
