# A verdict on each known way to lose data

At `5fadf869` the project's records showed sixteen ways in which data could be lost or altered. This page says what became of each, and of some partial answers and leaks.
"Listed" means that the [known issues](../../README.md#known-issues) have it, with a marked test.

## Lost or altered data

| Name | Verdict | Why |
|---|---|---|
| csv-row-like-a-header | Beyond a fix, and listed | [The same bytes are a header in another file](../decisions/csv-header-by-form.md) |
| csv-total-like-a-row, csv-summary-of-other-rows | Beyond a fix, and listed | [The same line is a payment in another file](../decisions/csv-summary-rows.md) |
| jdbc-throws-after-saving | Beyond a fix, and listed | [Three methods send one request, and two want opposite answers](../bugs/jdbc-update-throws-after-saving.md). We read an early version of the driver's source, and did not run it |
| dead-files-apart-from-log | [Fixed](../bugs/dead-files-apart-from-log.md) for Iceberg's writers. Beyond a fix for Delta Lake | A Delta table's file is the same as a plain one |
| own-spark-write-not-atomic | [Fixed](../bugs/own-spark-write-not-atomic.md) | |
| damaged-parquet-loads | Beyond a fix | [Every checksum and count that the format has is checked](../bugs/input-footer-miscounts-rows.md). What remains is a valid file, which a writer could have meant |
| dbt-and-sqlalchemy-alter | [Fixed with the macros](../bugs/dbt-spark-alters-and-drops.md), and [refused without them](../bugs/dbt-without-macros.md). The rest is no bug | Without the macros dbt asks for ANSI mode to be off, and gets that. The driver has no transactions, and says so |
| replaced-file-left-aside | [Fixed](../bugs/replaced-file-left-aside.md) | |
| damage-report-reaches-no-namenode | [Fixed](../bugs/damage-report-reaches-no-namenode.md) | Rot that nobody reads waits for the DataNode's scan, as the guarantees say |
| damaged-image-unnoticed | [Fixed](../bugs/damaged-image-unnoticed.md) | |
| keyless-load-sent-twice | Fixed | [Such a client's keyless changes are refused](../decisions/writes-in-doubt.md) |
| deposed-namenode-behind-proxy | Beyond a fix | [A stock NameNode's answer is the same whether or not it is deposed](../bugs/unproven-namenode-is-believed.md). The proof needs to know that two calls reached one NameNode, which such a proxy hides. The site must fence its HDFS |
| backup-is-partial | No bug | `backup` and `restore` print what they leave out, and the manual gives the commands for it. A backup cannot know the keys and versions that came after it |
| csv-output-alters-text | No bug | The apostrophe keeps text from becoming a formula. Parquet is exact |
| explain-runs-statement | Fixed: [`EXPLAIN`](../bugs/explain-runs-execute-immediate.md), and [the date](../bugs/date-parameter-changes.md) | |
| beyond-one-crash | No bug | The promise is for one machine's crash. A second lost disk, or the only one, leaves no copy. We rely on ext4 to keep a new folder with a file that is synced in it |

## Partial answers

| Name | Verdict | Why |
|---|---|---|
| slow-listing-sees-part-of-append | Beyond a fix, and listed | [No writer can protect a reader that checks nothing](../decisions/publishing-files.md#no-writer-can-protect-a-reader-that-checks-nothing) |
| readers-skip-markers | [Fixed](../bugs/readers-skip-markers.md) for readers that run our code. Listed for stock Spark | |
| file-replaced-under-scan | [Fixed](../bugs/file-replaced-under-scan.md) | Damage from before a file had any checksum is [beyond a fix](../bugs/old-statistics-skip-rows.md) |
| night-reads-several-states | Two moments and unpinned sources are limits of the design. The wildcard is listed | Other formats have no version that spans tables, and a database has none that Spark can name. See below |
| night-status-stays-running | [Fixed](../bugs/killed-night-says-running.md) for a killed client. Otherwise a limit | A lost machine cannot write. A killed driver has no watcher, and we built none. `updated_epoch_millis` shows both, and `running` claims no result |

For the wildcard, two designs were worked out and neither was built. Pinning the whole tree below the wildcard's fixed part would list a whole lake for `lake/*/transfers`.
Pinning the names in each folder above a match misses a folder that had no match yet. A right fix must match the wildcard itself, against pins of each folder that it passes through.

## Harm to other users

| Name | Verdict | Why |
|---|---|---|
| shredded-variant-unchecked | Listed | An analyst of a secure cluster can choose none of those readers. They have no hook before they rebuild a value, and we tried no way round that |
| rows-linger: saved shards | No bug | They hold only public tables, in a folder that [only the cluster's user can open](../bugs/scratch-open-to-other-users.md). Earlier versions keep deleted rows too |
| rows-linger: `night.html` | No bug | The page lies in the night's folder, beside the whole results |
| rows-linger: hard links | A limit | A hard link is the file itself. Linux's default forbids one to another user's file, and the manual says to keep that |
| rows-linger: revoked tokens | A limit | A copy of the users cannot know of later revocations, and the manual says to repeat them |
