# An analyst's DELETEs could use up the store's reserve

**Found by.** The developer who [let `DELETE` run at the reserve](saved-repeat-is-refused.md).

**How it showed.** With over a tenth of the reserve gone, an analyst deleted 20 rows one by one, and each statement wrote the table's file anew.

**Cause.** `DELETE` was exempt from the reserve like `DROP`, although it adds files while earlier versions keep the old ones.

**Fix.** An analyst's `DELETE` may begin only while at most a tenth of the reserve is gone. The check comes after the key's look-up, so a saved one is still reported.

**Test.** `test_repeated_deletes_leave_most_of_the_reserve`, in `test_store_reserve.py`.

**Cost.** Beyond that tenth an analyst can only drop or truncate, also when loads have used it.

**Limits.** A `DELETE` that has begun is not stopped, and may write as much as the analyst's tables hold. `DROP` and `TRUNCATE` still add a version's metadata.
