# Older stores, the older tutorial, and the reproductions

## Stores of `c74eba21` and `0206446c`

Each of the two builds made an embedded store and a local cluster of three machines, without security. Each store had three loads and a night. Those of `c74eba21` also had a `DELETE`, an `UPDATE` and a view.
The old build recorded the count and a sum of hashes of every table in every version.

`9e0fb289` then opened all four, with no step of migration. **Every count and sum was the same.** It kept the old night's result, and knew an old load's key for a repeat.
After an append, a `DELETE`, a `compact`, a new night and a backup, the older versions were still the same. Users and secure clusters were not tried here.

The tutorial of `c74eba21` ran on `9e0fb289` as it was written, and printed every line that it shows.

## The reproductions of earlier bugs

These are the 175 scripts that testers wrote for earlier builds. They drive the product from outside, and are not in this repository.
The 122 for lost data, wrong answers and mended bugs ran on `9e0fb289`. The 53 for security, estimates, hangs and cliffs ran on `ff5387f2`, before that day's changes to the engine. **172 hold.**

| Script | Why it does not hold | What stands in for it |
|---|---|---|
| `collated-key-in-bloom-filter` | Its load of `name,kind` above text is refused, since nothing proves that line a header. With `--header 1` it held at `04033450` | `SafeSettingsTest` has the same join under the same setting |
| `deposed-namenode` | Its fault no longer strikes | `ReturningClientTest`, which [is narrower](writes-and-clients.md) |
| `traffic-not-counted` | The driver's commands now use a port that it counts: 66 KB, where the query sent 7. They are no part of `network_bytes`. With `directCommands=100` all five cases hold | `faults/run ledger`, and `ChangingExecutorsTest` |

Two failures at a load near 200 did not come again, and **we did not find their causes.** The audit log's script found no table after its set-up, whose output it throws away. It held in two later runs.
In the traffic script one grid once had 2.1 times its reported bytes on the wire, and 1.0 times in three later runs. Moved shards or a repeated task could explain that.

## What only older builds needed

`NodeReport` and `NodeStatusClient` made up answers for the supervisors of older builds. All nodes are upgraded together, so that code is gone.
`JournalNews` and `BatchSummary` keep theirs, since it reads what those builds stored.
