# Trying to break feeds, compaction and merged shards

**It found one wrong answer**, by reading: [a kept table was merged again](../bugs/kept-table-is-merged-again.md). `compact` also took a function for a table. Both are fixed.

Each run below was made once, after those fixes, on eight cores of a computer at a load of 130 to 270. The first two used throwaway scripts on a local cluster of three machines.

| What was tried | Outcome |
|---|---|
| `9eabf64f` wrote 21 versions on HDFS. This build read the 20 that had the table, and made 34 more by appends, late rows, `DELETE`, `UPDATE`, `MERGE`, `compact` and rollbacks. Among them came expiry, repeated keys, a killed executor, a killed gateway and over 20 nights, with `SINCE VERSION` and `VERSION AS OF` | 402 answers over about 100,000 rows were DuckDB's. Each repeated key gave its first version |
| A keyed feed beside two `MERGE`s, with the gateway killed when two turns were listed; then a `compact` | Each of the 11 appended rows was there once, with the `MERGE`s of just the later versions |
| `faults/run upgrade` from `9eabf64f`, with 4 machines and 200,000 transfers | All 46 checks held, with 84 results compared. No fault came beside the restarts |
| `expire` of `9eabf64f`, on a store that this build had written | It deleted no data file, and failed with a message about JSON |
| PyIceberg, on nine snapshots with shared lists and a compacted file | Each had its manifest's number of rows |
| `compact` of a local file with one bit flipped, with and without its `.crc` | Refused as damaged, and nothing was published |

The two tests of `StatementRacesTest` whose rival now ignores turns assert what they did, over as many races. A rival that honoured the turn would only wait for it to lapse.

**Only read:** the index of keys beyond 1,000 versions and after a restore, lost manifests, the rights and audit lines of `compact`, and damage on HDFS under listings and vectored reads. We found no fault in them.
