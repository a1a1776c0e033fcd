# Groups with equal keys shared one result of a subquery

**Found by.** Us, while fixing [a filter on collated keys](filter-splits-collated-partition.md).

**How it showed.** An EXISTS or IN in the SELECT list of `GROUP BY id, holder` gave one result for 'ANN' and 'ann'. And `if(c, -0.0D, 0D)` was always the first.

**Cause.** Spark computes a subquery once for all equal outer values. `KeepOuterSpellingsApart` hands it the plain text instead, but left out the keys of a grouping, where a column added below would be no key.
Spark drops a choice whose branches are the same, and its literals -0.0 and 0.0 are equal.

**Fix.** The rule first moves such subqueries into a projection over the groups, by `AfterGrouping`, which `LiftInAboveAggregate` now uses too. `KeepSignOfChosenZero` hides a branch that has the constant -0.0.

**Test.** `EqualKeysTest`.
