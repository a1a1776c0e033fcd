# A check of lookups in the shards, eager counts and quorums by all keys

We read the code of [lookups in large tables](../decisions/lookups-in-shards.md), the key directory, the quorums and [eager counts](../decisions/eager-counts.md), and then ran the cases that looked weakest.
They ran embedded under `eager`, with Spark's own joins as the judge. No answer was wrong, and the cases are now tests.

| Part | Cases |
|---|---|
| Lookups, in `FactsTest` | NULL keys on both sides, `<=>`, a left join, NaN and -0.0, a collation, wide decimals, an overflow in an unwanted partner, and new versions with added rows |
| Eager counts, in `EagerCountTest` | `HAVING`, a correlated count, `NOT IN` under `OR`, and a filtered sum whose rejected terms would overflow |
| Quorums, in `GroupsInPlaceTest` and `StagesTest` | NULL and collated keys, unions of other types or swapped columns, joins that repeat a row, a window below, and a stage with two readers |

These cases compare answers. They do not assert that the new path was taken, since some must avoid it.

## A wrong guess

We expected a term times its count to overflow in a row that the sum's `FILTER` rejects, beside two `DISTINCT` counts. It does not, and we take `GuardFilteredArguments` for the reason.

## Not tried

A death while values pass to the twins, lookups over a merged layout, DuckDB as a second judge, and any timing. The key directory was only read.
