# An ordered `listagg` failed beside two DISTINCT counts, and in a PIVOT

**Found by.** An independent tester.

**How it showed.** The query ended with "cannot be cast to class SortOrder". In a PIVOT, a `listagg` without an order failed too, since its delimiter was no longer a constant.

**Cause.** The function keeps its sort orders among its children, and both of Spark's rewrites replace every child as though it were a value.

**Fix.** `PlainListAgg` has only the keys' values as children, and hands the work to Spark's function. Sorting a `collect_list` instead would have needed a comparison of our own for mixed directions and NULLs.

**Test.** `anAggregateBesideTwoDistinctCounts` and `aListInAPivot`, in `ValidQueriesTest`.

**Cost.** None known. The vector aggregates and the limit on a group's size know the new function.
