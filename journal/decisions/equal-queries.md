# Equal queries run once

## The problem

Analysts copy each other's queries, and some copy them unchanged. In the varied night of 2,000, seeds 1 to 3 have 68, 25 and 50 queries
whose text repeats another's. That is only 1 to 3% of the queries, but it includes the dearest: the two unfiltered triangles occur ten
times each, and no filter reduces them. At 200 queries there are only 4, 0 and 0 repeats, so this gains next to nothing there.

The one bug that matters is to call two queries equal that are not, since an analyst then gets another question's answer, marked complete.

## What is equal

| Compare | Why not |
|---|---|
| The text | It cannot tell that a query reads the clock, and a comment defeats it |
| The text, normalised by a regular expression | It would have to know SQL's strings, comments and quoted names, and still cannot see `now()` |
| Spark's canonical plan | It drops the names of columns, and reorders sums and conjunctions, which decide rounding and errors. Its hash has 32 bits, and means nothing in another JVM |
| The optimised plan | `now()` and `current_user()` have become constants there, and it costs an optimisation |
| **Every field of the analysed plan** | Chosen |

`PlanDigest` hashes the plan's fields with SHA-256, along with the tables' snapshots and the session's SQL settings. It forgives two things
only: the numbers that each analysis gives to columns and CTEs, and the aliases of tables. It knows a short list of kinds of value, and a
plan that holds any other kind has no digest. So a new Spark can cost us some sharing, but cannot hide a difference in an object that we
do not understand. The exception is state that Spark keeps outside a node's fields, of which we hash a column's identity.

Spark's `deterministic` was not enough. It is true of `now()`, of `TABLESAMPLE`, and of `CAST('today' AS DATE)`, which the optimiser
replaces by the date. A `LIMIT` without an order is shared, since any run's rows are a correct answer.

## Who copies

| Option | |
|---|---|
| The gateway keeps a result for whoever asks next | It needs memory or disk, an expiry, and a rule about who may read what. It dies with the gateway |
| One run writes all of the folders | One analyst's full disk or taken folder would fail the others, and a resumed night would gain nothing |
| Hard links | An analyst who edits a file would change another's result, and HDFS has none |
| **The night copies a published folder** | Chosen |

The published folder was already the only proof that a query is done ([night-runner.md](night-runner.md)). Its report now also carries
the digest of the plan that it answers, and is read again before each copy. So resumption and failover need nothing new, and a result that
was made under other settings is not copied. A copy is staged and renamed like any result. The client copies a local folder, and the
gateway streams one at a URL, so a huge result passes through that one machine, though never through its heap.

Nobody gains access. All of a night's queries run with one user's rights, each is analysed with those rights, and `copy_result`
holds both of its folders to the guard that `run` and `recall` use.

At first a copy's run in `night.json` repeated the original's rows. The fault harness rejected that as soon as its nights had equal
queries: an original had lost a worker and shuffled 1.17 times its estimate, and the copy claimed the same for a moment without any fault.
A copy's run now counts no rows, and only its report keeps the original's ledger.

## What it does not do

Equal queries wait for the first of them by name, and so take that analyst's turn. The audit log has the query that ran, and the copies
that the cluster made, but not those that a client made on its own disk. Two nights share nothing.
