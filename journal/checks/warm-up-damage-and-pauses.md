# The warm-up, damaged copies and paused executors

A tester who wrote none of it read the code, and tried it on local clusters of 3 and 4 machines, on a computer with a load of 150 to 280. Each case ran once.

**No answer was wrong. Withdrawals of paused executors had no useful bound on a large cluster, and [now have three](../decisions/slow-machines.md#how-often).**

| Tried | Seen |
|---|---|
| The short `layered` run with the warm-up on. An executor was killed during its first round | Every promise was kept. The suite now runs it so |
| A secure cluster: a load and statements during the warm-up, the active gateway killed soon after its first round, and a query during its successor's | The right answer. No made-up table was listed or audited, and no executor kept a scratch file |
| A wrong byte in all three copies of a block, on that cluster | Named as damage, after 50 s of HDFS's and Spark's retries |
| The same in two copies | The right answer |
| The same in two copies, while the third one's machine is down | Named as "damaged or lost", although the sound copy comes back with its machine |
| An executor stopped for 80 ms of every 100, for 15 s, as a quota would | It was not withdrawn. No real quota was tried |
| Then for 0.9 s of every second | It was withdrawn after 2 s |
| The computer's own load, on three clusters | Nobody was withdrawn |
| Eleven bad declarations of racks | Each was refused with its reason, and nothing was written |

## One failure, which was the tester's

`faults/run strike --seed 5 --machines 4 --cores 2 --transfers 100000 --faults 3 --kinds corrupt_blocks kill_machine` had 82 right results, and one query failed with `SLACK_EXHAUSTED`.
It had been started with `-XX:TieredStopAtLevel=1` alone, which shrinks the JVM's code cache to 48 MB. The gateway's filled up, it answered three executors with an `InternalError`, and they left.
The suite adds `-XX:ReservedCodeCacheSize=256m` for this reason. The run was not repeated.

## Left open

- **A lost executor's id can return.** A master that takes over counts on from the highest id that is still alive. If the leading master's machine had the highest, its next executor gets the same id. That happened twice.
  A night over a layout that had been mended meanwhile was right. If the lost executor had been withdrawn, its namesake would by the code count as withdrawn too, for up to 10 minutes.
- A night that begins during the warm-up's first round has that round in its CPU seconds, which are those of whole processes.
- A gateway that is killed during its warm-up leaves the made-up tables in the transfer area, until the sweep a day later.
