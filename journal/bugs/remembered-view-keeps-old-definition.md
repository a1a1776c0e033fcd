# A DataFrame's temporary view kept a stored view's old definition

**Found by.** An independent tester.

**How it showed.** After a stored view had been replaced, by another or by a loaded table, one query read the old definition through a temporary view and the new one by name. A temporary view over an analyst's view also read the reader's table `t` in place of the owner's. A load into a table below the view was always followed.

**Cause.** The analysed plan held the view's query, and only its tables were bound to the query's version. Spark also looks a temporary view's tables up again, outside the stored view whose owner gave the names their meaning.

**Fix.** `ViewBinding` marks each view's query with its name and version, and analyses the name again for a query of another version. Other columns, or a dropped view, are `TABLE_CHANGED`. A table gets its full name where the reader would take the written one for another.

**Test.** `RememberedViewsTest`, and `test_a_view_of_a_dataframe_follows_a_stored_view`.

**Cost.** One more analysis of a view for each query that remembers it from another version.
