# A filter took rows out of a collated partition

**Found by.** An independent tester.

**How it showed.** `count(*) OVER (PARTITION BY holder)` under `UTF8_LCASE` gave 1 for 3, below a filter on the exact spelling.

**Cause.** Spark moves any filter or semi join on the keys below a window or an aggregate. It also drops a `DISTINCT` below another whose keys are computed from its own.
Both assume that equal keys are the same, which fails for collated text and for the two zeros, also within arrays and structs.

**Fix.** `KeepEqualKeysTogether` hides such a window's keys, and puts a barrier above such a grouping. Floating keys count only in a query that can tell the zeros apart.

Looking for the same mistake, we found that a correlated subquery is computed once for all equal outer values, so `ascii(holder)` in it was 65 for 'ann'.
`KeepOuterSpellingsApart` correlates it by the value's plain text instead.

**Test.** `EqualKeysTest`.

**Cost.** A filter on a collated key, or on any other key of the same grouping, is applied after the grouping.

**Seen and left.** A subquery over the keys of a `GROUP BY`, and a choice between the two zeros, were [fixed later](grouped-key-shares-subquery.md).
