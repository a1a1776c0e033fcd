# Lanes, double losses and crowds

A tester who wrote none of it read the wide jobs' code, and tried it and the mended shares of places on a local cluster: 4 machines of 2 cores and 1 GB, on a computer with a load of 100 to 200.
The build was that of `e29f0162` but for unrelated commits, so before the mends in `913d781f`. The main tables had a million rows, magnified 6,000 times. Each case ran once.

**No answer was wrong, and none was lost. Four runaways could stop every wide job.**

## Nights under faults

Each night had 40 queries, and all 120 answers equalled DuckDB's. No run passed 1.5 times its estimate. Ten faults were aimed and all struck, seven of them just as a lane was seen to run in the victim.
The other three were second kills, 1, 2 and 4 s after a first. They were meant for the mending of the layout, but no log was read to confirm that one was under way.

| Night | Faults | Runs that failed, and were repeated by the night |
|---|---|---|
| Securities | Two executors killed; one frozen for 25 s | One, with `SLACK_EXHAUSTED` at an estimate of 2,697 rows |
| Layered | Twice two executors killed; the active gateway's machine frozen for 25 s | Those that lost their gateway |
| Securities, begun under 100 busy analysts | A machine killed | None |
| One result of 387,000 rows of 850 bytes, outside the count of nights | An executor killed while its lanes ran | None. Its count and sum of hashes equalled DuckDB's |

No query failed with `WORKERS_LOST`. Afterwards no living executor had a file in its block manager's folders. The killed machine was not started again, so its 336 files stayed.

**The crowd** had filled its 48 places, and 46 more queries waited, when the night was submitted. The night's first result came after 32 s, and it had 12 when the machine was killed at 70 s. Its longest gap, 38 s, followed that kill.
The crowd stopped at 90 s, and the night ended at 128 s. All 748 of the crowd's answers were right.

## Other cases

| Case | Outcome |
|---|---|
| A division by zero in every partition, and `raise_error` in a few | Spark's own error, within a second |
| `--timeout`, Ctrl-C, SIGTERM and `CALL cancel`, while lanes ran | Seconds later no lane ran, and the executors used under 0.05 cores |
| 20 `CALL show`s of 10 to 10,000 rows, four at a time | As many distinct rows as were asked for, all in DuckDB's answer |
| One to three runaways in lanes | Another analyst's query took 0.8 s |
| Four, begun 7 s apart | It had no answer for 28 s, until they were cancelled |
| Five runaways in Spark's tasks, after a shuffle | A query of 2 s had no answer for 25 s, until they were cancelled. Beside four it took 2 s. The cause is not known |

## Found in the lanes

All three were found by reading, and only the first was reproduced. `913d781f` addresses them. With it, the small query took 2 to 4 s beside one to six runaways, and 3 s alone. The other two mends were only read.

1. An executor had at most four lanes for each core, paused ones included. Each runaway takes a lane for every core before it is held, so four took them all. A unit test pinned that very state as right.
2. Each executor's leftovers became a job of their own, and Spark limits the size of results for each job.
3. Only Spark's tasks gave way when a lost stage had to be computed again, although that may need lanes.

Also by reading, and left as it is: the finished partitions of a lost executor are computed again, and the second copies that it had sent of a stage's rows are not counted.

## The tests that the mends changed

| Test | As strict? |
|---|---|
| `SchedulerBounds` | Yes. An interactive query may now wait while its side holds three quarters of the places, which is the new rule, and a new assertion holds it to that |
| `UserRegistryTest` | Stricter: five kinds of damage for one, and the damaged user's refusal is checked |
| `test_slow_readers.py`, `show` | Stricter than the marked test, which only asked that the gateway live. A case with partitions of 300 MB had been dropped on the way. It passes, and is back |
| The same, `take` and `tail` | No. At 200 MB they fit the heap, and the failure at 600 MB had no entry in the known issues. It is now `long-take-kills-executor`, with a marked test. On the cluster that `take` ended with `OUT_OF_MEMORY`, and cost an executor |

## A failure of `test_crowd.py`

In the suite, at a load of 200, one of 400 analysts waited 300 s for a turn and was refused. The job had used 1.4 of its 4 cores.
Our guess was the new shares, which leave those analysts 8 places where they had 12. It was wrong: side by side on a busy machine, the slowest answer took 176 s with 8 places, and 175 s with 12.
So the likely cause is the want of processor time. The test is unchanged, and still depends on that limit of 300 s.

## Not tried

A missing block under a user's or a night's file, a secure cluster, cut links, and a slow executor that is not frozen.
