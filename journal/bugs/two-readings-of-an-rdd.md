# A join mixed two readings of an RDD, and lost rows

**Found by.** A tester who read the fix for [a live source](live-source-read-twice.md), and a tester of the clients.

**How it showed.** On a Spark of your own, an RDD's function gave 200 other accounts each time, as one that asks a database may. Its kept partition was lost between two passes.
The join gave none of the 200 rows that any one reading has, with no error. A cached DataFrame over that RDD did the same.
It took no loss at all in `foreach`, `toLocalIterator`, `rdd` or a second `collect`. A Python UDF that looks its values up, and a file that was written anew, lost rows there too.

**Cause.** Key filters from one reading dropped the partners of the next. An RDD's rows were kept only until the join's scope ended, which may be before its first job.
Only a lost map output was compared with its first making, and only by how many rows went to each tile. The search for an RDD did not look into a cache.

**Fix.** An input that reads an RDD or calls a user's function is kept for as long as its Dataset can run again. For those and for files, `SameRowsRdd` tells the driver each partition's count and
a digest of its rows in any order. A reading that differs from the first fails the query with `WORKERS_LOST`, before anything has come of it.
A tester who read the fix found that it failed a join over `aes_encrypt`, which Spark calls deterministic although it draws a random vector. Such an input is now stored once, like one with a floating sum.
The same tester lost all rows of a Hive table whose file was exported anew, since the fix did not count such tables as files. It now does.

**Test.** `ArbitraryChoicesTest.twoReadingsOfAnRddAreNeverMixed`, `butTheSameRowsMayComeAgainInAnotherOrder`, `whatAUsersCodeGivesIsKeptForEveryAction`, `andSoIsAnEncryptionThatDrawsItsOwnVector`, `aHiveTableIsFilesToo` and `aFileThatIsWrittenAnewIsNotJoinedByItsOldKeys`.

**Cost.** Each reading of such an input hashes its rows, and sends one request for each partition. A triangle over 8 million rows of Parquet with a text column took 2.1 to 2.4 s instead of 1.6 to 1.9 s,
in three warm runs on an overloaded computer. The rows from a user's code stay in Spark's cache until their Dataset is collected as garbage, and those of a cached RDD are kept a second time.
After a loss, a query now also fails where the change happened to be harmless, as in a column that is no key. The store's tables are not affected.

**Still open.** Spark answers after such a loss, and we fail, which is the known issue `changing-rdd-read-again`. Only a second copy would help, since the keys and cells that came from the
lost reading cannot be taken back. Storing every RDD on two executors was tried and undone: the copies move before the rows have been counted, so the first estimate was 10^15.

A Java or Scala function that the join called itself was [mended later](changing-function-is-believed.md).
