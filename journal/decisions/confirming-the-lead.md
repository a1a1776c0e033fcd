# The journals confirm the NameNode's lead for every call

## The problem

[A deposed NameNode answered reads](../bugs/deposed-namenode-answers-reads.md). A client may change NameNode between any two calls, so no check by the client can close the hole. We cannot fence by power or by `ssh`, since the machine to be fenced is the one that cannot be reached.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| More calls of `catchUp` | Each proves one call only |
| A client that remembers the highest transaction it has seen | A new process, or one that heard of a file from another, has seen none |
| A lease from the journals, which the successor waits out | Reads are free. But each failover takes a lease longer, a suspended virtual machine's clock may not count the pause, and during a rolling upgrade an old successor would not wait |
| Ask a majority of the journals for their epochs after each call arrives | One round trip a call. No clock, no wait in a failover, and no change to the journals or the successor |

A successor changes nothing before a majority has promised it a higher epoch. Two majorities share a journal. So if a majority that was asked after the call arrived has promised none, the NameNode's memory has everything that was acknowledged before the call. A pause after the check only makes the call longer: its answer was true at a moment within it. A journal that returns with an old disk has forgotten its promise, but starts only once [a majority of the others has the leader's epoch](returning-machines.md).

## Details that mattered

- **Own threads for the questions.** HDFS's channels to the journals run one call at a time, so questions to a dead journal would pile up in front of its edits. Each journal has one question under way, and later callers share the next.
- **It must exit.** A NameNode that only refused would never write again, and so never die, while its controller might keep it elected. It exits on the same terms as for a write.
- **Seen is not saved.** A reader could see another's change before it was journalled. The store followed such a read with a write, but after a failover that write is retried on the successor and proves nothing. `DurableReplies` now holds the reply, without holding a handler or the lock.
- **DataNodes.** We first confirmed only the calls of clients, and [that lost a load](../bugs/deposed-namenode-deletes-blocks.md). That entry lists all that a deposed NameNode can say.
- **Safe mode.** The question writes nothing, so a leader in safe mode can be read again. `catchUp` does nothing on our HDFS, which also saves each query a journalled write. It stays for other HDFSs and for local disks.
- **Upgrades.** Nothing on disk or on the wire changes. A new gateway trusts an old NameNode, so the NameNodes' machines are restarted first.
- A subclass of `NameNode` needs its own `@Metrics`, or it dies with a `NullPointerException` as it starts.

## What it costs

Calls a second, with the client, both NameNodes and three journals in one process on four cores. Each figure is a run of 2 s, with and without the check in turn, after a round to warm up. A fault run shared the cores, so the figures are rough. No night was timed.

| Calls | Clients | HDFS's own | Confirmed |
|---|---|---|---|
| Reads | 1 | 1,669, 3,050, 1,418 | 541, 474, 712 |
| Reads | 16 | 12,568, 6,579, 10,576 | 5,280, 5,100, 4,427 |
| Writes | 1 | 187, 361, 283 | 170, 231, 211 |
| Writes | 16 | 2,758, 2,916, 2,016 | 2,175, 2,392, 1,705 |

That is about a millisecond a call. If a large cluster's NameNode ever limits a night, this is the price to weigh against a lease.

## Finding it with faults

`faults/run deposed` resets calls to both NameNodes at random. A busy NameNode dies at its first write, so the window is widest in safe mode.

| Build | Run | Stale lists of versions |
|---|---|---|
| `db1bdbe5` | Safe mode, with two listers that left a gateway once it failed | 0: they ended at the gateway that could not reach the deposed NameNode |
| `db1bdbe5` | Safe mode, with three listers that stay at each gateway | 10 |
| The fix, with the confirmation taken out and `catchUp` put back | The same | 3 |
| The fix | The same | 0 |
| The fix | All four kinds, on a secure cluster | 0 |
