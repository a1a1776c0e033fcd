# Striking the spare shards

**Who.** An independent tester, who had not written the change that gives each shard [two holders](../decisions/two-holders.md).

**Result.** No wrong answer, hang, leftover file or failed query, and no estimate exceeded by more than is promised. Reading found three defects and a trial found one cost.

## What reading found

- [After shards had moved, nothing was balanced for up to a minute](../bugs/no-advice-after-shards-move.md).
- [An idle layout's spares could push the next layout into files](../bugs/spares-push-a-layout-into-files.md).
- [The rows of a sending that broke off were in no report](../bugs/broken-sending-of-spares-not-counted.md).

The cost: a stage that was kept in place and its query's own survivors could end with different holders. Spark then exchanged one side of their join.
With random advice such a query moved 23,999 other rows, against 12,000 without spares. Its bound was 320,000. `QueryPlacements` was written for this afterwards, and no run below had it.

## Runs

All were on one busy computer, with 100,000 transfers, four or five machines, executors of two cores and `leastRowsForSpares=0`. The build was `288cb17f`, and each run passed all 50 checks.

| Run | Faults struck | Results equal to DuckDB's | Met a loss in a pass | Sendings of spares |
|---|--:|--:|--:|--:|
| `spares --seed 3` | 6 | 1,149 | 80 | not counted |
| `spares --seed 8` | 6 | 863 | 117 | 18 |
| `overlapping --seed 4`, six kinds | 21 of 24 | 595 | 38 | 24 |
| `layered --seed 5`, five kinds | 8 | 522 | 22 | 14 |
| `wide --seed 6` | 6 | 174 | 24 | 10 |
| `mending --seed 7` | 4 | 264 | 42 | 8 |

The three misses needed two machines that only work. CI's short `spares` passed three times of three, in 218 to 333 s. In one of those a fault counted as missed, since the harness
did not recognise a generation that both shipped and built shards. It now goes by the counts, and `--seed 8` ran with that.

A patched build, which was never committed, advised a random placement every 50 ms and gave every layout spares. Under `spares` its 791 results were right.
It also passed three of the fuzzer's runs on executors, two of them with a death, and about 80 other tests of the `spark` module on local clusters. Three more failed, since they expect the exact rows or the rebuilding of a layout without spares.

## Wrong guesses and mistakes

- A stage that two reductions lay out under different placements looked like a breach of the estimate. The bound already counts a stage once for each reduction.
- A member that has yet to hear of a reduction's end looked as if it would be charged for fetching its own shards. The charge goes by the shards' holders, so it only loses the shortcut.
- The first run confined the JVMs to the quick compiler without a larger code cache. The gateway's compiler stopped, and the run was thrown away.
- With `stayRows=1000` a `NOT IN` is split in two, and the checker rightly rejected its outline in the patched run. `spares` now sends that query only without the setting.

## Not tried

- A damaged spare. Spares lie on the heap unless it fills while they arrive.
- More than five executors, racks, a secure cluster, and a layout large enough for its sending to take more than three seconds.
- The heaps were not measured, so a leak of memory was looked for only by reading.
