# A check of the new writes, splits and clients

Someone who wrote none of it tried to break [the publishing of files](../decisions/publishing-files.md), [the splits of kept rows](../bugs/cached-split-overlaps.md),
[JDBC's answers](../bugs/jdbc-update-throws-after-saving.md) and pandas totals, mostly from PySpark 4.1.3 on a local disk.

## Found and mended

| Fault | How it showed | Cause | Fix and test |
|---|---|---|---|
| `saveAsTable` emptied a table | `table("t").where(...)`, saved over `t` with its `path` under Spark's own committer, failed and left no rows | `ReplaceTableLast` took the place of the command in which Spark refuses this. It was new that day | The refusal is back where a `path` is given. `InterruptedWritesTest.saveAsTableRefusesToReadTheTableWhosePathItOverwrites` |
| The parts of a split overlapped, with no fault | `join.checkpoint(False).rdd.randomSplit(...)` gave 15,038 distinct rows of 20,000 | The first part sorted the rows, and the job that then wrote the checkpoint did not. The check of the order missed it too, since it knew only checkpoints that a job had met | That job sorts if a split has read the RDD, and the check covers lazy checkpoints. `ActionsTest.soHasThatOfADataFrameWhoseCheckpointItsFirstPartWrites` |
| A new folder read as empty | Its author had seen it, and exempted it in a test. It is more than a moment, since a crash leaves it so, and the mode `ignore` then skips the retry | The claim made the folder before any marker was in it | `NewFolder` puts it together aside, and renames it in. `InterruptedWritesTest.aNewFolderIsNeverEmpty` and `aWriteThatStallsWhileAnotherMakesItsFolderSpoilsNeither` |
| A load blamed a marker on mixed formats | "load one format at a time" invites a wildcard that loads a part | The loader did not know markers | It names the cause. `LoadedFilesTest.aFolderThatAWriteHasLeftUnfinishedIsRefused` |

A new folder's rename never moves it into an existing one, as Hadoop's usual rename would. If another write has made the folder, the files go back and are published with markers.
Whoever discards such a draft renames it first, since its writer could otherwise publish what a deletion had left so far. A partition's path takes its turn at the table.
We did not build the alternative, a first marker that is renamed in with the folder, because a failed write could not take it away again in one step.

## Left open

- **A slow listing sees part of an append.** That is a wrong answer under default settings, and stock Spark has it too. No writer can close it for a reader that lists
  folder after folder and checks nothing afterwards. It has a marked test. The store's tables are not affected.
- **An object store has no rename of a folder**, so a new folder can still read as empty there. It has a marked test.
- **Readers that skip markers** do so by an option, by a list of files, or outside Spark. With no such option, CSV, JSON, XML, ORC and text all failed at a marker, in `collect` and `count`, also with `multiLine`, `wholetext` and `DROPMALFORMED`.
- **JDBC** still throws after saving for `executeUpdate` of a `CALL` and `executeQuery` of a change, as the manual says. The driver sends one request for all three calls.
- A batch reader beside a healthy append can fail where it used to succeed. That is the price of the markers, and the changelog says so.

## What held

- Two processes at a time made appends, whole and dynamic overwrites and new partitions on the same paths. Four were killed with SIGKILL as they published. Each of 16 readings was whole or failed, and no confirmed append was lost.
  This ran with `NewFolder`.
- Paths and partition values with spaces, `%`, `=`, `/`, `..`, accents and NULL, through an overwrite of the folder that was being read. An overwrite of a folder with a colon in its name fails, as under Spark's committer.
- Two streams over a folder got each row of 14 appends once.
- After an executor was killed between two parts: splits of a cached DataFrame, of its RDD and of a cached RDD, and `toLocalIterator` over a cache. Without a kill: eager, local and RDD checkpoints.
- Spark's real JDBC driver: `executeUpdate` and `execute` of changes, `executeQuery` of `CALL change`, and a `user_agent` in its URL.
- Correlated pandas totals with a real Python, under `LIMIT`, `CASE` and `GROUP BY ALL`.

Not tried: a real object store, a Hive metastore, a foreign HDFS beyond the tests' own, malformed VARIANTs, symbolic links beyond the tests', and faults in the store's and the night's own writes.

## The changed tests, by reading

| Test | Verdict |
|---|---|
| `RepeatedWritesTest` | As strict. A write now waits where it gave way, and `meet` proves at a gate that it did. `manyAppendsAtOnceAllRemain` has no gate, but its result must hold in every order |
| `InterruptedWritesTest` | One thread counts steps, so nothing depends on time. Its test of wildcards was too lenient, since it read nothing until a row was there. The new tests read at every step |
| `UnfinishedOverwritesTest` | As strict. It accepts a failing reader in place of a whole result, but then demands the old rows exactly |
| `ShortFilesTest` | As strict. It appends to an existing folder so that its fault still strikes, and demands the same error |
| `UnfencedNameNodeTest`, `RoutedNameNodesTest` | Stricter: a refusal in every state, where some states were answered. The router's second failover is no longer played, since nothing is read there undeclared |
| `HdfsDiskTest`, `SavedStoresTest` | The same assertions, with the HDFS declared fenced. The refusal in safe mode is in `UnfencedNameNodeTest` |
| `PythonTotalsTest` | Stricter: values in place of counts. `sum` stands in for Python, which the trial above made up for |
| `RemoteCommandsTest`, `ChangesTest`, `ForeignParquetTest` | Stricter: more statements and shapes, with the same demands |
| `ReturningClientTest` | As strict about what a deposed NameNode may hide, and it shows that its fault strikes. It asks for the listings that a query, a load and `expire` need, but runs none of the three, so it is narrower than the trial on five machines that it stands in for |

`RepeatedWritesTest` and the two new tests of a new folder passed five repeats on a loaded machine. The rest of `InterruptedWritesTest` passed once before `NewFolder` and once with it. `NewFolder` was not timed.
