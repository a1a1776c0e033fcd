# A lambda read the NULL of a ROLLUP's total as 0

**Found by.** An independent tester.

**How it showed.** Over a key that is otherwise never NULL, `transform(array(k), x -> x + 100)` was `[0]` in the total, and `filter` kept NULLs. Over text the task failed. `concat(array(k), array(5L))` was refused.

**Cause.** Spark binds a lambda's variables, and adds casts, before it replaces the key with a nullable column.

**Fix.** In such a grouping, `AllowNullKeysInCollections` gives the arguments of functions with lambdas, and newly built arrays and maps, types that allow NULLs. It runs before any type is known. Binding the lambdas again afterwards would leave stale types in the windows and `WITH` references above.

**Test.** `GroupedClausesTest.aCollectionHoldsTheNullOfATotal` and `soDoesOneInHavingOrOfAComputedKey`.

**Cost.** The types of such collections allow NULLs even where there are none.
