# The check of the fourth fixes after the audit

Testers who wrote none of the fixes held the clients' records against [the list of promises](../../faults/PROMISES.md), whose last column has what they saw for each row.
In the recorded runs no load was lost, no result was wrong or partial, and no request hung. **Scripts that they aimed by reading the code did give wrong answers, and lost a load.**
Every daemon was a process of its own, on a computer with two to three times as much work as cores.

| Commit | Run | Seed | Faults | Loads acknowledged | Results compared |
|---|---|--:|---|--:|--:|
| `b892e5cc` | `strike --secure`, whole, on five machines | 71001 | 41 of 22 kinds | 103 | 745 |
| `b892e5cc` | Awkward, wide and random queries, shells, backups and nights to URLs | 71003 | 11, among them a gateway cut off for 120 s, failovers in a download and an upload, and damaged files | 92 | 1,227 |
| `b892e5cc` | Loads beside `expire` | 71004 | 4 | 61 | 155 |
| `b892e5cc` | `cold` | 71005 | 1 | 3 | 96 |
| `b892e5cc` | The operator's tools | | 29, of which 16 fell in runs with clients | 356 | About 95 |
| `b892e5cc` | The command line and a shell | | 7 | 15 | 65 |
| `117025e0` | `stored` | 72001 | 11 | 14 | 634 |
| `117025e0` | A stock client's queries beside nights | 72002 | 6 | 11 | 514 |

The first four records also went through a second checker, which shares only the queries' texts with the harness, and all their 89 failures were read. Of their results, 638 were a night's copies of others.
The runs with seeds 71003 and 72002 had queries of the testers' own, for which the harness has no outlines, so its check of blocks says nothing there. **No recorded run has the fixes after `117025e0`.**

## What was broken

- **Wrong answers:** [one group's value from two attempts](../bugs/one-group-mixes-two-attempts.md), [a live source that was read twice](../bugs/live-source-read-twice.md), and Delta Lake's tables, whose scans our extension hid from Delta's.
- **Lost data:** the status gave leave to remove a worker before any of its blocks had been copied.
- **The cluster:** it was called whole while a copy was lacking, never mended a damaged copy on three storage machines, and elected no NameNode after their port was changed.
- **Failures:** [a damaged cell's code](../bugs/damaged-cell-is-plain-failure.md), and the known issues `limit-waits-for-an-earlier-block` and `explain-reserve-differs`.

Other testers then read each group of fixes, and found that most had missed a sibling. One fix had made a new wrong answer: an uncached view moved to a folder's newer files. These were fixed in turn,
but for the known issues `changing-rdd-read-again`, `small-split-exhausted` and `two-damaged-copies-stay`.

## Tests that were changed

A second reader found the checker's and the fuzzers' holding of the first estimate at least as strict as before. The checker would pass in silence if no audit log were there, and now fails such a run.
One also found [the parser's test](../bugs/parsing-test-finishes-in-time.md) stricter than before. The test that replaced that of [unequal mappers](../bugs/unequal-mappers-exhausted.md) was weaker in one way: it would pass if the fetcher ignored its limit. It now fails then.

## Leads that nobody has followed

- One recovery after a cut of 120 s took 99 s.

## Leads that have been settled

- A block that never ran, in the report of a reduced query with a join in a scalar subquery, [was a bug that could break the first estimate](../bugs/subquery-of-a-cell-outgrows-estimate.md). It is fixed.
- A shell whose statement has `EXECUTE`, `IDENTIFIER` or `CASCADE` [can stop for another client's view](../bugs/shell-blamed-for-an-earlier-view.md), which is a known issue.
- `small-split-exhausted` stays open. A segment may be as small as 1 MiB when memory is short, so only a reserve from that size up would be right. It would change the estimates and the placement of most joins on a small cluster,
  and bring `explain-reserve-differs` to them. A reserve by the real segments would make `explain` and `query` disagree.

## What was not exercised

P32, P44 to P46, P51, P53, P54, P59 and P64 were not exercised, and nor was an upgrade between two builds.
