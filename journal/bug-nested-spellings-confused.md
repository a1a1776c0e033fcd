# A correlated subquery confused equal values inside a map, struct or array

**Found by.** An independent tester who read [the fix for equal keys](bug-filter-splits-collated-partition.md).

**How it showed.** Outer rows whose maps had `'a'` and `'A'` under a collation, or whose structs had 0.0 and -0.0, got one another's results.

**Cause.** `KeepOuterSpellingsApart` did not look into maps, or for floating values below the top of a type.

**Fix.** Such a column reaches the subquery as the bytes in which Spark stores it, which serves every type.

**Test.** `EqualKeysTest.aSubqueryReadsTheSpellingOfItsOwnRow`.

**Cost.** The whole column is read and copied, even if the subquery needs one field. That happens only for collated maps, and for nested floating values in a query that can tell the zeros apart.
