# Fuzzing features against what they stand for

Most recent wrong answers were where two features meet, and the [query fuzzer](fuzzing.md) knows no store. So `EquivalenceFuzzTest` draws each piece of SQL in two forms.
One uses our features, and runs on an embedded store. The other has them written out, and runs on a DuckDB that has gone through the same changes.

| Ours | Written out |
|---|---|
| A stored scalar or table function, a view, a DataFrame, a `WITH` that is read twice | Its body |
| `VERSION AS OF`, a pinned version, a rollback | A table that DuckDB kept of that version |
| `BETWEEN`, `nullif` | Two comparisons, a `CASE` |
| `results`, `result_changes` | A table with DuckDB's own answer to the night's query, and an anti join of two |
| `SINCE VERSION`, after appends | `EXCEPT ALL` of two answers |
| `SWEEP` | One query for each row |
| An `UPDATE` that an append overtakes | The append, and then the update |
| A restored backup | The store when the backup was taken |

They nest three deep, among inner and outer joins, groups and correlated subqueries. Every second history has a standing layout with unmerged appends. A case may be refused with `BAD_SQL`, and may fail in no other way.
CI runs two histories, with about 180 cases.

## Does it find the bugs that we know?

We compiled one class without its fix, and ran CI's two histories.

| Fix taken out | Cases that failed |
|---|--:|
| [A kept relation reads its own version](../bugs/older-version-gets-latest-appends.md) | 10, by the count of rows that is now an error |
| [A correlated `BETWEEN`](../bugs/correlated-between-loses-rows.md) | 4 wrong answers |
| [An argument is not rounded](../bugs/stored-function-rounds-arguments.md) | At first 0. Bodies seldom let an argument decide a row, so each table function now filters by one. Then 3 wrong answers |

Our first grammar left 13% of the cases without an oracle, since DuckDB has no correlated outer join. That is the very form of the second bug, so the plain form now adds the unmatched rows itself.

## What it found

The first 10,000 cases or so gave no wrong answer, four internal errors and one query whose planning did not end. They are [a hidden equality](../bugs/hidden-equality-fails-a-sweep.md) and [chains of subqueries](../bugs/chain-of-three-subqueries-fails.md).
With both fixes, 24 new histories (seeds 2000 to 2011 and 3000 to 3011, 120 cases a round) gave **10,164 answers, all equal to DuckDB's, and no failure.** 7,818 of them had rows.
Another 329 cases were refused, each because an argument would be rounded. That build lacked the later changes to `since` and to choices that are read twice.

It has only whole numbers and decimals, one process, and no faults. It draws no `SINCE` across an update, which `SinceFuzzTest` does.
