# What the fixes at the limits cost

None of the three nights that were timed is slower at `5f925731` than at `d6cc7ead`. No gain is claimed: the runs are few, and the old build always ran first.

## Method

The builds took turns on a quiet machine of 32 cores and 128 GiB, whose host has other tenants. Each night was

```
bench/run race --small --peers --sample 10 --runs 1 --nights NIGHT
```

That is 400 queries over 24 million rows, on a new cluster of 4 local machines. To save time, a wrapper had each build load its store only once; each night still ran on a fresh copy.
In all 16 nights the 10 checked answers matched DuckDB's. Time ran out in the third round, so **the new build has only two runs of the securities and unseen nights**.

## The nights

| Night | Seconds | `d6cc7ead` | `5f925731` | Ratio of the medians |
|---|---|--:|--:|--:|
| Varied | Wall | 36.6, 35.7, 35.3 | 34.4, 34.8, 33.9 | 0.96 |
| | CPU | 868.9, 865.5, 845.9 | 832.5, 852.2, 835.1 | 0.96 |
| Securities | Wall | 52.7, 51.9, 48.9 | 49.1, 49.7 | 0.95 |
| | CPU | 1,305.1, 1,288.8, 1,226.5 | 1,251.1, 1,266.6 | 0.98 |
| Unseen | Wall | 83.8, 69.0, 66.7 | 63.1, 65.0 | 0.93 |
| | CPU | 2,133.3, 1,833.9, 1,788.5 | 1,675.9, 1,717.8 | 0.93 |

The host disturbed the old build more. The machine's CPUs waited for it for 245, 89 and 65 s in the old build's rounds, and for 142 and 58 s in the new one's two whole rounds.
Against the old build's fastest run of each night, the new one's median wall times are 0.97, 1.01 and 0.96.

## Small statements

One embedded `hypercube shell` made a table and ran 50 INSERTs of one row each. A second ran 50 filtered sums over that table, and all its answers were right.
The seconds include the JVM's start. Each ran **only once**, so a difference of this size says nothing.

| Shell | `d6cc7ead`, wall and CPU | `5f925731`, wall and CPU | Ratio of the wall times |
|---|--:|--:|--:|
| 50 INSERTs | 12.7, 32.9 | 11.9, 31.5 | 0.94 |
| 50 queries | 13.3, 39.8 | 13.8, 40.8 | 1.04 |

## Not timed

The layered night, the standard size, the peers, loads, a cluster's start, changes on a cluster, old or large stores, faults, real clusters, and every commit after `5f925731`.
