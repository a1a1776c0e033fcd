# Racks

## The problem

Racks could not be declared. So losing three of nine workers at once took all three copies of some blocks, and stopped the night until they returned. Nothing said why.

## Blocks

| Policy | |
|---|---|
| HDFS's usual one: one copy here, and two in one other rack | A file is closed once two copies are synced, and those could be the two that share a rack |
| HDFS's `BlockPlacementPolicyRackFaultTolerant`: each copy in another rack | Right, but for the 3 s in which a lost rack is not yet stale |
| **That, with the choice of targets replaced** (`RackSpreadingPolicy`) | A rack in which a writer has failed twice is passed over |

The second was rejected from its source, and not from a run. With three racks every pipeline has a machine of the lost one. A killed machine refuses at once, so a writer would use up its six tries on six machines there within milliseconds.
Its fallback to fewer racks also starts from a new set of excluded machines, and so offers the writer those that have just failed it.

The price of one copy in each rack is that two copies cross between racks, not one, and that three racks must have equal disks.

**The map of racks.** Hadoop's `TableMapping` reads its file once, and puts an unknown machine into a default rack. A worker that was added later would count as a rack of its own, in silence. So each supervisor keeps a table that follows the cluster file, and a NameNode refuses a DataNode that is not in it.
Machines that are known keep their racks until the node restarts. Moving them in a running NameNode would have saved the operator a rolling restart, but gateways and executors need one anyway.

**HDFS checks the spread only at a failover,** and the first time that it sees a second rack. Blocks that were written while a rack was away would stay in the others. `BlockSurvey` checks them whenever the number of racks has grown.
It also counts the blocks whose holders are all silent, which HDFS does only after 30 s.

## Coordinators

Every client works the coordinators out from the cluster file alone, and they can never change. But by default they should be in three racks.

| Option | |
|---|---|
| Keep the first three machines, and refuse a file in which they share a rack | Every new cluster would have to name them, and an old one could never declare its racks |
| Have each node go by what it has recorded | A wiped machine has no record, and nor has an operator's computer |
| **Spread them by default, and have an old cluster name its own** | The node's refusal prints the line, and `cluster up` adds it. A rack that cannot be lost is a warning, and does not keep the cluster from being whole |

## Everything else that assumed one machine

- Two places hung up early only on one silent machine, or a quarter of the executors, since more might mean that they were cut off themselves. A rack now counts as one.
- Stages and stored inputs have their second copies by Spark's own topology. Spark's policy for racks puts the first copy in the *same* rack, so the order is ours (`OtherRacksFirst`). A shard's deputy is in another rack.
- Tiles are kept once, and twins are no backup, so neither is placed. Both are made again from the store.
- **The retry budget still covers one executor.** Covering a rack would limit every round's spread, and raise the estimate of each that has few cells. A round that loses over half of its rows fails within its estimate, and the night runs it again.

## Checked

Six local machines were loaded without racks, and restarted with three. When the cluster was whole, each of its 27 blocks was in all three. A seventh machine then joined without a restart.
With one machine of each rack stopped, the status named the one block that had no other holder.

`faults/run racks` ran twice on six machines, on 8 cores of a computer whose load was about 100. Every promise was kept.

| With | Faults | Nights complete | Lone queries complete, failed | Answers compared |
|---|---|--:|--:|--:|
| `--seed 1` | Two racks killed, one without power, one wiped, one frozen | 9 of 9 | 116, 9 | 404 |
| `--seed 2 --secure` | Two cut off, one without power | 6 of 6 | 64, 5 | 232 |

Each lone query that failed was a stock client's whose gateway was in the rack. The executors of a rack without power were given up after 4 s.
No run had more than two machines in a rack, so only `BlocksInRacksTest` has shown a writer being sent past one. What the spread costs a load on a real network was not measured.
