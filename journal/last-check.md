# The last check

After the last fixes, someone who had written none of the code listed the promises afresh from the brief and the documents, judged
the changes that had been made to tests, and ran [the harness](../faults) again. **It ran on one computer only;** no real machines were free.

## The runs

`faults/run strike --transfers 5e5 --faults 200`, on 5 local machines and 10 cores of a busy computer. Two more fixes to the engine came
meanwhile, so there are three runs. None was repeated, and only the last, which is short, had all the fixes.

| Product at | With | Faults | Loads acknowledged | Queries complete, not | Nights complete, not | Results compared | Most rows / estimate | Violations |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `36f64c9` | `--seed 311 --seconds 690` | 63, of all 23 kinds | 168 | 639, 13 | 26, 1 | 745 | 1.48 | 0 |
| `8a1032d` | `--seed 103 --seconds 150` | 10 | 23 | 76, 2 | 4, 0 | 92 | 1.50 | 0 |
| `ef89321` | `--seed 312 --seconds 130` | 9 | 44 | 228, 0 | 6, 0 | 252 | 1.13 | 0 |

**All 15 checks were kept in each run.** 123 queries met the loss of one worker alone, and none of them failed. The queries include the
214 that read each version at the end. Two more faults missed, and are not counted. The first two runs had the rare wrong answer that
`ef89321` mends, and did not meet it; so a clean run says little about that fix.

Reading the failures that the checker excuses showed two weaknesses. Both were reported failures, not wrong answers. Both have
since [been mended](silent-machines.md), the harness waits for every copy again, and the checker no longer excuses either.

- **One machine's death cost three more workers** (seed 103). The leading master's machine was killed, and the new master recovered only
  two of the five workers. Three healthy ones stayed unknown to it, so their supervisors killed them 10 s later, and a query failed with
  `SLACK_EXHAUSTED`. Why the master did not know them was not found; earlier faults in the run may have had a part.
- **One worker's full disk failed a query** (seed 311): a task used up its 8 attempts, the last for lack of space.

## Promises without a check under faults

Each of the brief's five promises has a check. These, from the documents, have none in `faults/`:

| Promise | Tested elsewhere |
|---|---|
| Losing one worker fails no query, *at scale*. The harness has 5 one-core workers and small tables | It missed a real failure, with key filters large enough to be broadcast. A run on 64 VMs found that; `8a1032d` mends it |
| A held version does not expire, and expiry deletes no shared file. The harness keeps every version | `RetentionTest`, without a cluster |
| Tokens, roles, limits, revocation and the audit log. The harness runs with `secure = false` | On one healthy gateway. Never across a failover |
| Executors move between gateways, and analysts get equal turns | `GatewaysTest`, `AdmissionTest`, without faults |
| The cluster becomes *whole* again by itself | Only around faults that destroy data; see below |
| The times: a new leader in 5 s, work moved in 10 to 15 s, refusal after a minute. The only limit is 240 s | No |
| A query ends when its client vanishes. Clients are killed, but nobody looks at what the cluster does next | An interrupt only |
| A result on the client's own disk is synced. That disk never loses power | No |
| `explain` and `query` agree; `--pairwise`, CSV loads, `rings` and plain DataFrames are exact | Exactness, without faults |
| Rolling upgrades, adding and removing workers, 5 or 7 coordinators, backing up during loads, Kerberos | No test was found |

The checks also excuse more than their names suggest. A query that overlaps two faults, or the recovery from one and the start of the next,
may fail. So may one that meets the loss of a coordinator, and three of the five machines are coordinators. Rows are known only from
reports, so a query that fails outside a night is not held to 1.5.

## Changes to tests

| Change | Verdict |
|---|---|
| `Simulation`: slice times scaled by `Shuffle.work` | **Sound, but not comparable.** Only the final form was committed. Rounds are shorter, under the same limit. A planted endless wait and a planted lost slice both fail it |
| `Simulation`: the order of held lots drawn from the seed | **As strict.** With the bug that depended on that order put back, it fails, though in only 1 of 3,000 rounds |
| `os._exit` ending the two Python suites | **As strict.** A failure, or an error in set-up or tear-down, exits with 1; pytest with no tests, 5. A thread that never ends goes unnoticed, but those are the client's |
| `faults/checker`, and the limits 1.5, 1.1 and 240 s | **Unchanged** since before the first seeded run, but for formatting and wording |
| The harness waits for every daemon, no longer for every copy | **Weaker,** for speed: blocks left short of a copy would pass. Faults also come closer together, which is harder. Its README claimed the old rule, and is corrected |
| The phase `shuffling`, which broke "estimate first", was renamed `packing` | **Acceptable only with `faults/run ledger`,** since the rename alone satisfies the checker. That command got a new limit, 1% of the bytes before the estimate, and kept its others. It is not in CI, and was not run again here |
| The fuzzer lets a semi join be pushed into a union (`1d6f487`) | **As strict where it matters.** It allowed one fallback of any kind; now any number, but never an inner join. The scaled buffers leave the default draws alone |
| The fuzzer allows more rounds where Spark pushes a `LIMIT` or a semi join into a block | **Weaker.** Only the final form was committed. It went by the query's text, so a join on bands alone under a `LIMIT`, or any block under a semi join, could have taken extra rounds unnoticed. Now Spark's own plan must show the cut |
| `SkewTest`'s triangle over three values became three clearing houses | **Sound, but narrower.** The limits are the same, and the old data has nothing to balance. But its checks of the answer and of copies went too, and no cycle had a variable of three values. Both checks are back, and a new triangle has one: 1.01 times the mean |
| The fuzzer runs a query again if the round that it led for others failed (`e94fe06`) | **Weaker,** since any crash of the engine in such a round was excused. Now only the others' arithmetic is, or too many tuples |
| Two tests on two executors expect the reserve (`dc142b9`) | **As strict,** by reading. Rows stay within 10% of the plan, and the estimate must be exactly the documented one. CI now runs them |

## Found on the way

- The fuzzer's check that a join ran in a round at all had been switched off since its first commit, by a line marked as temporary. `feea644`
  removes the line, and the 600 seeds of CI pass. The long runs were made without that check.
- Seed 23457 of `ManyPlacementsTest -Drounds=25000` [still trips its limit](placement-simulation.md), at `f9f1d23`. CI runs 3,000 rounds.
- "No executor is given more rows than the slack could replace" is not absolute: a task gives in after declining for 20 s.
  [guarantees.md](../docs/guarantees.md) now says so.
