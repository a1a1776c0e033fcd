# The faults on a secure cluster

`faults/run` takes `--secure`, and its clients then use TLS and the operator's token. Both runs had five machines on four cores. **Neither passed,** though
nothing that failed points to security. No load was lost, and no answer was wrong.

| Run | Code | Faults | Results compared | Broken, besides the known `first-estimate` |
|---|---|--:|--:|---|
| `strike --secure --seed 3407` | `c319347` | 41 | 620 | One query had no reply after 240 s |
| `strike --secure --seed 3409 --seconds 240 --kinds kill_executor isolate_machine full_disk packet_loss` | `2084388` | 4 | 59 | One report [said `running`](../bugs/report-says-running.md) after its last row, which has been fixed since. One query moved 1.6 times its estimate, with the rows of its window, which are in no estimate |

**The query without a reply** was `flagged`, on three workers with cells of 256 KiB. It was joining when it was given up, and had met six faults, three of which
cost an executor. A test suite was running on the same four cores. Another query with such cells, which began four seconds later, took 206 s, and ordinary
ones took 90 s in place of 7 to 30. So it was probably starved, and not stuck. We could not show that: a power loss soon afterwards took the gateway's logs.
At `47db493`, the same query took 44 s alone on a new cluster. Beside another such query, with one machine cut off and another's executor killed, it took 48, 48
and 42 s. The README lists it as `cramped-query-had-no-reply`.
