# A stored view could not use `rings`, `paths` or `since`

**Found by.** An independent tester.

**How it showed.** `CREATE VIEW` failed with `MISSING_CATALOG_ABILITY.TABLE_VALUED_FUNCTIONS`, though its query ran by itself.

**Cause.** Spark takes every function that an extension adds for a temporary one, and hides those from a permanent view.

**Fix.** `StoredView` admits the table functions that the session's registry calls built in, unless the session has a function of its own by that name.

**Test.** `aViewUsesOurTableFunctions` and `aViewSeesNoTemporaryFunction` in `StoredViewPlansTest`.

**Cost.** One look-up for each word of a view's text.
