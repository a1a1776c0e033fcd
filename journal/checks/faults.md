# Checking the promises from outside

**The problem.** Whoever wrote the recovery tests the failures that they thought of. So [faults/](../../faults) was written by someone
who had not read the engine, from the requirements and the documents. It records what real clients send and get back, and judges only that.

## Choices

- **Record first, judge later.** The checker reads a folder, so one checker serves this machine and real ones, and its self-test can
  hand it 31 bad histories. A version's contents are worked out from the clients' own files and the order of their keys.
- **Power loss without a VM.** `kill -9` keeps the page cache, so it cannot show a missing sync. Each machine gets an ext4 image, which
  is shut down without flushing. A write that was never synced must be gone afterwards, or the fault is not counted.
- **Blame.** "One lost worker fails no query" can be judged only for a query that met one fault. So a fault waits until the cluster has
  answered again, and aims at a query that began since. The price is about four faults a minute.
- **DuckDB runs the same SQL for each version read.** That is simple and slow: checking takes up to half as long as the run.

## What was run

This is the first campaign. [A later check](last-check.md#the-check-before) struck 457 more faults, 125 of them on real machines, with 1,608 loads and 8,771 results.
**It did lose an acknowledged load,** through a change that came later and is now mended.

531 faults struck under load, 292 of them on real machines: 110 power losses and 126 partitions among those. 2,225 loads were acknowledged,
388 nights completed, and 11,211 results were compared with DuckDB's. 1,967 queries met the loss of one worker alone, and none of them failed.
The builds were mended as we went, so only the last row ran with every fix below.

| Where | Build | `faults/run strike` with | Faults | Violations |
|---|---|---|--:|---|
| Local | 1127c7d | `--seed 101 --faults 12` | 14 | Rows; estimate late |
| Local | b842903 | `--seed 102 --transfers 5e5 --seconds 600`, and seed 103 | 41, 8 | Rows; estimate late; a hang |
| Local | d5ca6d5 | Seed 102 again | 41 | Status race |
| Real | dd64b0e, then 378b1a0 | `faults/run record`, seeds 201 to 207, 400,000 transfers | 147, 145 | Status race |
| Local | 378b1a0 | Seeds 101, 102 and 103 again | 14, 41, 39 | Status race |
| Local | 4cbf882 | Seed 102 again | 41 | None |

The local clusters were 5 machines in network namespaces, on a computer whose load was about three times its cores. The real ones were
seven clusters at once, each of 5 VMs and a client's. There, each cluster got the same 21 faults at fixed times, one about every 27 s:
power losses, partitions both ways and one way, freezes, delay with loss, and clock jumps. Heartbeats between the VMs, and a file that was
never synced, were the evidence; two power losses left that file intact and are not counted.

**No acknowledged load was lost, and no result was wrong, partial or of mixed versions.** Locally, the 23 kinds of fault met 113 of their 138
pairings with the six phases that we aim at. Packet loss and the crawling link struck only once each there.

## What it found

| Seed | Violation | Cause | Afterwards |
|---|---|---|---|
| 101, 102 | Complete queries had shuffled 2.00 and 2.56 times their estimate, after dead executors and after a corrupt shuffle file | When Spark ran a finished join's tasks again, the ledger took them for another query and raised its limit | Same seeds: at most 1.50 |
| 101 | One worker's power loss failed a query | Its gateway held one executor, so the one cell was the whole estimate | The estimate now holds a reserve. Same seed: clean |
| 103 | A restarted NameNode stayed in safe mode for good, so no failover was possible | With our settings it never counted blocks that it completed from the log | Same seed: recovers |
| All | Clients saw the phase `shuffling` before any estimate | The mappers were only writing to their own disks, as the kernel's counters confirm | The phase is `packing` |
| 102, 103, VMs | 30 queries showed `joining` with no estimate | A race in reporting the status | Seed 102: clean. Seed 103 and the VMs were not run again |

The second was found by reading the record, not by the checker: that query began a moment before the previous fault's end was noted,
so it was excused as having met two. The rule errs on that side.

Slow, but no violation: in one of the real clusters, two-second queries twice stalled for over 30 s after one worker was lost for about 15 s.
[HDFS's write pipelines](../decisions/silent-machines.md) are the likely cause, and no longer wait.

## Planted defects

Each was patched into a scratch copy, and run against the unchanged harness. The three wrong answers ran with `--machines 4
--transfers 1e5 --kinds kill_executor --faults 2`.

| Defect | Caught by |
|---|---|
| A mapper drops one tile, and its totals agree | 16 wrong results |
| One slice of every tenth round is emitted twice | 4 wrong results |
| One table is read from the version before | 13 wrong results |
| Blocks are not synced before the acknowledgement | After one power loss everywhere, acknowledged version 2 had no block left, and `nothing_hangs` reported that the cluster never recovered. We ended that run before its audit |
| A second fetch is not charged | `faults/run ledger`: the wire was 0.90 and 0.95 of the ledger, where 0.88 is allowed. The third kill came too early to show |

No client can see the last one, which is why the ledger is also held against the kernel. On 5 machines four fifths of the copies should
cross the wire. Measured, on a triangle of 3 million rows: 0.80 three times without a fault; and with an executor killed 0.73 to 0.77,
at 1.25 times the estimate. Before the estimate, at most 0.1% of the bytes had crossed.

## Wrong guesses

- Our first "hang" was the test's own. The stock `pyspark-client` shares one thread pool among all sessions, and can deadlock when the garbage
  collector closes a session while others are busy. The harness now closes only its session's channel.
- We waited for a *whole* cluster after every fault, and that took a minute: HDFS was waiting for a copy that a dead machine owed. We
  shortened that time-out, and for a while waited for all copies only around faults that destroy data. That was weaker, and needless: with the
  strict wait back, seed 103 struck 40 faults in ten minutes, as it had struck 39 without.
- We excused a failed query if it met the loss of a coordinator, a full disk, or the tail of an earlier recovery. That hid two bugs. The
  stricter check finds exactly those two queries in the old records, once each fault is told which gateway it took.
