# Load versions: one rename, and nothing else, publishes

## The problem

A load of several tables must be one atomic, durable version, beside racing loads, on HDFS and on a local disk. Iceberg
commits one table at a time. Its HadoopCatalog never syncs, and in the trials before this code it lost 20 of 1,055
acknowledged commits on a local disk.

## Options

1. **Iceberg catalog tables, and a manifest that pins their snapshots.** The starting design; not built. It has two commit
   points. A crashed load leaves table heads ahead of the versions, racing loads must branch from the published snapshot
   rather than the head, and a local disk needs a lock.
2. **Iceberg snapshots with no head.** Chosen. A load writes ordinary Iceberg metadata under unique names, which publishes
   nothing. The manifest `versions/N` names one metadata file for each table, and appears by a rename that fails if the name
   exists (a hard link, on a local disk). The loser of a race keeps its data files and builds on the winner. There is no lock.

Each snapshot lists all its files and has no ancestors. An append so rewrites a list of a few thousand entries at production's
size (calculated: 6 billion rows in files of 120 MB), and in return any snapshot is three reads and can expire alone.

## Four traps, found on paper

- **Deleting an expired manifest would lose loads.** A load that read version 3 and then froze could wake after 4 was
  published and expired, and take the name 4: acknowledged, and invisible. So manifests stay for good, and expiry is a marker
  beside them. That also keeps keys, and lets every process cache manifests without ever invalidating one.
- **Collecting by age would too.** No time-out tells a dead load from a frozen one. So the manifest is renamed *out of* a folder
  that is the load's right to publish. The collector deletes that folder first, and only then reads the versions. A wrong
  guess fails the load, and never loses it.
- **A failed rename may have happened, or may yet.** The load uses the same fence on itself, then looks whose manifest is
  there. Only if the store is still unreachable is the outcome unknown (exit code 4).
- **Seen is not saved, and the NameNode that answers may have been deposed.** One small journalled write before looking for the
  latest version settles both. So "latest" costs a write and a look-up, and a version already held costs nothing
  (`VersionsTest` counts the calls). A night pins its version, so it pays only once at each gateway while it keeps it busy.

## Holds

A lease file for every query would put several writes on the NameNode for each of a night's sub-second queries. Instead a process
shares one lease for each version. Reader and expirer each write their intent and then look for the other's, so one always
gives way. Ages are judged by the file system's clock alone.

Spark tells a catalog neither which query asks for a table nor when it ends, and a DataFrame remembers its tables for as long as
it lives. So a rule binds all tables of a plan to one version just before it is optimised, and the hold lasts until the
queries running then have ended. Tying it to garbage collection of the plan was the rival; it was dropped unbuilt, since an idle
gateway would keep versions for no visible reason.

## Evidence

| Check | Result | Command (`mvn test -Pfull -pl store` and) |
|---|---|---|
| Three processes of three threads race to append to two tables and are killed with SIGKILL, while a fourth queries and expires | Local disk: 51 kills, 858 acknowledged, 153 cut short. HDFS: 51 kills, 320 and 153. None lost, doubled or torn; no file left over | `-Dtest=KilledLoadsTest -Dlives=17` |
| At each call of a load to the disk: a lost answer, an outage, or a rival who takes it for dead | What the load says is true, and its repeat counts once | `-Dtest=FailingDiskTest` |
| A reader, or a rival, arrives at each step of an expiry | Held or refused; nothing needed is deleted | `-Dtest=RetentionPolicyTest` |
| Coverage-guided fuzzing of the manifest | 1,000,000 inputs, no crash | `-Dtest=VersionManifestTest -Dinputs=1000000` |

`strace` of a local load shows the order: fsync of each file, of their folder and of the manifest; the link; fsync of `versions`;
and then the answer. These tests cut no power.

## What failed

The failing-disk test hung on its first run, and the fault was the system's. Parquet's vectored reads of a local file with a
checksum finish on the JVM's common pool. The test's loads filled that pool and waited for tasks that waited for it. Any caller
could do the same, so vectored reads are now off, and the test is as it was.

The first collector failed, harmlessly, when a rival deleted a version that it was reading. Merely skipping that version would
have been worse: its files may live on in an append that the collector has not seen. It now lists the versions again.
