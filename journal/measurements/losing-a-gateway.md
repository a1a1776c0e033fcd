# What a night pays for losing its gateway

## The problem

A night whose gateway's machine dies halfway should take at most 1.15 times as long as on a cluster without that machine. On VMs it took 1.68.

We followed one such night on eight local one-core machines, with 24 million transfers and the CPU of every thread. A warm night took 28 to 30 s,
and this one 71. The computer was busy: other warm nights took up to 40 s.

| After the kill | |
|---|---|
| 3 s | The client sets its session up at the other gateway, which is cold. Nobody asks for executors yet |
| 3 to 6 s more | They start |
| Until 26 s | They load classes, compile, decode the table, and survey every shape again. Then the first result comes |
| Until 56 s | The long rounds, of which one had been in flight |

Killing only the executors, before a night, made it 44 s. Thread dumps of those executors showed no one cause: loading classes for the first seconds,
and then everything a little slower.

**What follows the kill is nearly a whole night.** Half of the *results* are out after a third of the time, and they come from a few cheap families. Those that are
served in part run their round again. At 40 million transfers the new gateway moved 685 to 696 million rows, where a whole night on seven machines moves 842.

## Options

| | |
|---|---|
| **Start executors before the client comes** | Built. A gateway asks for them when queries are first expected, and the first standby as soon as a busy gateway vanishes. They now start within 2 s of the kill, beside the session's set-up |
| Spread the night over two gateways | Built, and not the default; see below |
| A standby with warm executors of its own | Not built. A 4 GiB machine has room for one executor |
| Executors that outlive their driver | Not built. It is the one way to keep compiled code and columns. But Spark's worker kills an executor with its application, so a stub would have to stand in for it, and one JVM would meet the shuffle ids of two drivers. And the rounds would still begin again |

With the first, [the ratio](../../docs/performance.md) is 1.35 and 1.43 at 40 million transfers. We have no run of the old build at that size. At 24 million, one run
took 50 s against the 71 above, but the change explains only 3 or 4 s of that, and we take the rest for noise.

## Two gateways

`night --gateways 2` turned out to be broken in two ways. Every family was met at both gateways, and so ran its round twice. And one gateway had begun its
long rounds with all executors before the other asked, so it could let none go. Now a shape stays in the session that began it, and the sessions are all set
up, and the executors shared out, before a query starts.

| Seconds | One gateway | Two, before | Two, now |
|---|--:|--:|--:|
| 24 million, calm | 28 to 40 | 76, 65 | 45, 37 |
| 40 million, calm | 53 to 61 | | 78 |
| 40 million, a machine smaller | 58 to 66 | | 91 |
| 40 million, the busiest gateway's machine killed | 78, 85 | | 80 |

So two gateways give a ratio of 0.88, and no faster night. Each half of the cluster decodes the whole table, and 13 rounds of unknown lengths do not divide
evenly: at 24 million, one half stood idle for the last third of the night. The answers at 24 million were not checked.

## A gateway whose disk is full

`faults/run strike --seed 7 --transfers 3e5 --seconds 400 --kinds power_loss freeze_machine isolate_machine one_way_partition packet_loss full_disk clock_skew`
had no hang at `8d197b7`, but broke another promise: a full disk failed a whole night. Its gateway could not write the audit log, called that a plain
failure, and so every query used up its three runs there within two seconds. It now says that it is unavailable, and the command line goes on at another.
The same command then kept every promise, through 17 faults. A seed does not fix the timing, so `AuditLogTest` is the better evidence.

## Wrong guesses

- We had taken the cost for a fixed one, which a night of six minutes would hide. The part that is redone grows with the data, so only a night with many more shapes would.
- We expected the spread night to cost little when calm, since the work is the same.
