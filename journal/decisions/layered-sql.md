# Layered SQL

## The problem

The [reduction](reduce-then-join.md) saw one block at a time, and only hops that were a table under filters and lookups. In the layered night
(`bench/layered.py`) two hops in three are CTEs that unite, remove duplicates, look up, aggregate or apply a window. Each was computed in full before its
ring saw a row. At scale 24, 60 of 100 queries were done after nine minutes, where DuckDB needs 79 s for all.
[The page of earlier figures](../measurements/earlier-figures.md#the-layered-night) has the results.

## One conjunctive query for the whole plan

These ways were reasoned about, and only the last was built.

| Option | |
|---|---|
| An exact operator of ours for each construct | Endless, and each is a new way to a wrong answer |
| Compute each CTE once, and lay it out | Costs seconds a query for a filter that the reduction tests in milliseconds. We keep it for aggregates that a join compares |
| Let each block's reduction look further down | A trace is a series of blocks, and its first hop would never thin its last |
| **Contain the plan in a conjunctive query, and reduce that** | One reduction for a query. Spark's own operators then run on the survivors |

The proof is short. Every needed row of a plan comes from one row of each of some scans, its *witnesses*, and these meet certain conditions. A scan may give
any rows that include the possible witnesses. Some operator may then make a wrong row, from half a group or a thinned right side. But the conditions hold of wrong rows too.
If one reached the answer its witnesses would be possible ones, so all that it depends on would have been kept, and it would be right.

**A window needs two atoms.** Bounds on a payment's time and amount hold for the row that reaches the ring, and not for the rest of its partition. So one atom finds the rows
that matter and is never read, and a second is looked up by the partition's key. An aggregate needs only one, since nothing passes it but its keys, which all rows of a group share.

**The branches of a union are alternatives at a link.** Distributing the union instead would make 64 queries of a ring of six.

## Errors from rows that do not matter

A group that is left in part can divide by a count of zero. We considered three ways to prevent that.

| Option | |
|---|---|
| Close the survivors under every grouping key, to a fixed point | With windows by sender and by receiver, the closure is the graph's giant component |
| Mark the wanted rows, and filter by the mark above each group | A column has to be threaded through Spark's plan, which is a rewrite of ours |
| **Store the result, and after any error run the query as it was written** | Costs one small job, and only where something can raise |

It also let us drop the rule that a single cell must have no key or filter that can fail. The second run [broke the estimate](../bugs/rerun-outgrows-estimate.md), and was withdrawn.

## Where it runs

An optimiser rule would have been simplest, but a plan is optimised when it is checked or explained, long before it runs. A strategy that rewrites the root confuses adaptive execution, which finds its
stages again by the identity of logical nodes. So the reduced query is a leaf, with a plan of its own inside.

## A reading that set out to break it

Someone who had written none of this read it for wrong answers, and tried about 250 queries against Spark's own joins. These went wrong, and each now has a test.

| Query | Cause | Now |
|---|---|---|
| A join on doubles whose largest input stays, after a reduction, lost the rows with -0.0 | Its hash joins are made after the optimiser has normalised keys | They are normalised when they are made |
| A floor on a count by a collated key gave wrong values of a window below | The quorum dropped rows by a key that no rule passes down, so the window did not know of it | No quorum is counted by such a key |
| A floor on the count of one grouping set gave wrong totals of another | A row feeds every set, and was dropped from all | A quorum passes only where a row has the same keys in every set |
| A lookup in a small CSV file lost rows that had a bad value in a column that the query did not read | All the file's columns were stored | Only those that are read |
| An error from a branch that no row reaches | A scalar subquery's value made the branch a constant, which was folded | The subquery is then left to Spark |

Bounds, time zones, the merging of partial tuples, the dictionaries, the order of results, writes and cached Datasets gave none. Everything ran in one process, on small tables.

## Wrong guesses

- We first gave a table no copy by a key that it shares only with a table a hundred times smaller, to keep it from being grouped by its currency. That also lost the watchlist, in
  a batch that had no other join on the sender. A sample now counts the key's values.
- The JIT compilers take a quarter of a cold night's CPU time on 8 cores, and we expected to save much of it. For 158 queries at scale 6, one run each, the defaults took 65, 83 and 100 s on the same VM. Keeping Catalyst from the
  second compiler took 98 and 97 s, higher thresholds 94 s, and the parallel collector 94 s. No gain shows through that noise, so we changed nothing.

## What is left

- About one query in eight must group or number millions of rows before any bound applies. Spark's hash aggregate then waits for memory: comparing keys is a fifth of the tasks' time.
  An aggregate of our own, over a shard's rows where they lie sorted by key, would need no hash table.
- A table gets at most three copies. A window by a fourth key, or by one that few queries use, is computed in full for every hop.
- Each query is analysed and optimised when the batch is checked, and again when it runs.
