# `randomSplit` of a join lost and repeated rows if one split dropped a map

**Found by.** A tester who read [the fix for splits of maps](random-split-of-maps.md).

**How it showed.** The rows had two maps, and only one was selected from the first split. Of about 6,000 rows, 1,506 were in neither split, and as many in both.

**Cause.** The ties were broken after Spark had pruned the columns, so each split was sorted by other ones.

**Fix.** `KeepColumnsOfRandomSplit` adds the columns that have no order to the sort before the plan is optimised.

**Test.** `ActionsTest.randomSplitsGiveEveryRowOnceIfOneOfThemDropsAMap`.

**Cost.** A split of a join computes its maps and variants even if its reader does not want them.
