# One old disk could stop the cluster for good

**Found by.** The audit of `167f65e`.

**How it showed.** In an audit, m2 crashed and recovered, and m1 then returned with a disk from the same segment of the log. The cluster
called itself whole. After `down` and `up` no NameNode started, so no load could be read.

**Cause.** A journal that misses the end of a segment keeps `edits_inprogress_N`, and HDFS's syncer puts `edits_N-M` beside it. With two
files for a segment, a journal serves neither. We judged a journal by its files' names alone, so it counted as up, and a cold start
could choose two such journals and keep the good one waiting.

Two more states end in the same way, since the syncer copies only from running journals and never checks a file that it has: the chosen two
may both lack a segment, or have a torn copy of it.

**Fix.** `JournalRepair` works at every start and every look at a journal, so it also mends a cluster that is already in this state.

- It checks each finished segment's checksums, once in each run of the journal. A journal with a damaged one is `joining`.
- It renames an open copy to `.stale`, but only when an intact finished copy is synced beside it.
- It replaces a damaged segment by an intact copy from another coordinator's supervisor. While no NameNode leads, it fills gaps in the
  same way. It never touches the end of the log.

A second reader found two flaws. A segment that could not be read at all raised an error at every look, and now counts as damaged. And a torn
segment that the others had purged kept all three journals `joining`, since the syncer spread it. Damage before a gap in the log now counts
only once the gap is filled.

**Test.** `JournalRepairTest`, on segments that HDFS's own classes write. In `cluster_test.py`,
`test_journals_start_although_only_the_one_that_waits_can_serve_a_segment` starts a real cluster from all three states at once.
By hand, each coordinator in turn returned with an old and with an empty disk after another had missed a load, once at a cold start and
once just before one. All twelve times the cluster became whole and had every load.

**Cost.** A journal's supervisor reads all finished segments once before the journal counts as up. Supervisors answer two more
questions, `segments` and `segment/N`.
