# The work that was set aside

**Superseded** by [One scheduler](one-scheduler.md).

One scheduler for all queries, nights that run without a client, one active gateway with standbys, and the tools for large runs were built on top of
`167f65e`. They were 12,000 lines of product code that nobody had audited, and their test run failed. So they were set aside when the work turned to
correctness. Their own commits are gone. Their files are kept whole as the commit `9338e7d`, and `d7f398b` restores the tree of `167f65e`.

On 8 eight-core VMs, a cold night of 2,000 queries over 192 million transfers took 224 s with them and 388 s without, in one run each. They missed their
other aims: the cores were 63% busy, and a lost gateway or worker made the night 1.6 or 1.4 times as long.

Their journal and their last note name these bugs, which `167f65e` has too.

| Bug | Now |
|---|---|
| The job that greets new executors can cancel its query | [Fixed](../bugs/busy-executor-cancels-night.md) |
| A new master kills a healthy worker's executor | [Fixed](../bugs/new-master-kills-executors.md) |
| The command line gives up without asking a second time | [Fixed](../bugs/finder-gives-up-after-one-try.md) |
| Tiles that are being written count twice, so a join is refused | [Fixed](../bugs/half-written-tiles-count-twice.md) |
| One full disk drives every executor away | [Fixed](../bugs/one-full-disk-drives-executors-away.md) |
| Text in a query decides an error's code, and halts a night | [Fixed](../bugs/error-text-halts-night.md) |
| A machine that is lost twice can exhaust the retry budget | [Fixed](../bugs/machine-lost-twice.md) |
| A reduced query runs again behind its estimate | [Fixed](../bugs/rerun-outgrows-estimate.md) |
| One analyst's batches can hold both layouts | [Fixed](../bugs/analyst-holds-both-layouts.md) |
| Losing both copies of a stage fails its query | Stages are [withdrawn](../measurements/withdrawals.md) |
| Spark's pool for exchanges deadlocks | [Fixed](../bugs/thread-pools-deadlock.md) |
| Two refusals far apart halt a night | [Fixed](../bugs/night-gives-up-behind-own-queries.md) |

The note also speaks of three more bugs that a reader found and that
were mended. It does not say what they were, or whether `167f65e` has them.
