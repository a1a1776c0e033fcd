# The check of the first fixes after the audit

A second reader, who wrote none of the fixes, held the clients' records against [the list of promises](../../faults/PROMISES.md). In 132 faults and 4,533 results,
no load was lost, no result was wrong or partial, and nothing hung. The fixes arrived while the check ran, so each run has only those up to its commit, and only the last has them all.

Each run had five local machines, and most shared 8 busy cores with another run. Most were cut short with `--faults` or `--seconds`.

| Commit | Run | Seed | Transfers | Faults | Loads acknowledged | Results compared | Violations |
|---|---|--:|--:|--:|--:|--:|---|
| `1457e0a` | `strike` | 41006 | 300,000 | 24 | 61 | 501 | None |
| `2c1da81` | `cold` | 41007 | 100,000 | 9 | 35 | 265 | None |
| `2c1da81` | `sessions` | 41008 | 200,000 | 6 | 19 | 99 | None |
| `f08bdbc` | `failovers` | 41009 | 100,000 | 10 | 54 | 404 | No. 1 below |
| `f08bdbc` | `layouts` | 41010 | 200,000 | 9 | 10 | 1,218 | None |
| `f08bdbc` | `stored` | 41011 | 200,000 | 11 | 8 | 294 | None |
| `19e5eeb` | `strike` | 41012 | 200,000 | 18 | 47 | 391 | No. 2 below |
| `19e5eeb` | `expiring` | 41013 | 100,000 | 9 | 35 | 137 | None |
| `4fd15c9` | `cold` | 41014 | 100,000 | 7 | 20 | 188 | None |
| `4fd15c9` | `layered` | 41015 | 200,000 | 13 | 12 | 501 | None |
| `66d6062` | `damaged` | 41016 | 200,000 | 10 | 11 | 436 | None |
| `4ebf719` | `sessions` | 41017 | 100,000 | 6 | 27 | 99 | None |

The table leaves out the check of the first estimate, which is expected to fail. 123 results broke it. The other violations were new:

1. A client was cut off from its gateway before it had an estimate. After 5 s the query ran all the same and published at its URL, and the client took that result from the
   next gateway. The answer was right, but no estimate was ever printed (P30, P31).
2. After damaged shuffle files had made fetches from one executor fail, 15 of that shuffle's files outlived their query (P47). The likely cause is that Spark forgets such an
   executor's block manager until its next heartbeat, and so does not tell it to remove the shuffle.

Every failure that the checker excused was read. Each request had lost its gateway, could reach none, or had had its client killed.

The runs `cold`, `failovers`, `damaged` and `sessions` are new. The first three were tried on the code before the fixes, as was `expiring`:

| Commit | Run | Seed | Transfers | Faults | Loads acknowledged | Results compared | Violations |
|---|---|--:|--:|--:|--:|--:|---|
| `d7f398b` | `expiring` | 41001 | 300,000 | 12 | 102 | 257 | Exit code 2 beside its own result (P23) |
| `d7f398b` | `failovers` | 41002 | 100,000 | 5 | 58 | 575 | None |
| `d7f398b` | `cold` | 41003 | 100,000 | 5 | 15 | 223 | None |
| `d7f398b` | `failovers` | 41004 | 100,000 | 4 | 21 | 124 | Exit code 2 beside its own result (P23), and no. 1 above |
| `d7f398b` | `damaged` | 41005 | 200,000 | 3 | 6 | 187 | **4 wrong results** (P63) |

That run of `cold` left out `cold_start_after_old_disk`, so this fault has not been seen to stop the old code.

Two findings of the checker's were its own mistakes, and are not counted. A night to a URL may list a run that found the query's own earlier result, and then take that result.
A night whose client was killed lists its runs as cancelled. The checker now allows just these.

The check had no cut that lasts minutes, no cancellation, no secure cluster, and no bad or greedy query beside the good ones.
