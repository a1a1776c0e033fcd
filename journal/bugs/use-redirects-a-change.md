# USE let an analyst change another catalog

**Found by.** An independent tester found the first way. The other two were found while fixing it.

**How it showed.**

1. After `USE spark_catalog.default`, an analyst's `DROP VIEW v` dropped an operator's view.
2. A change such as `DELETE FROM t` went to another catalog's `t` if its session ran `USE` while it waited for its turn.
3. `WITH t AS (TABLE lake.db.other) DELETE FROM t` was checked as a change of the store's `t`, but Spark resolved it to the other table.

**Cause.** The guards decided what a one-part name meant, and Spark then resolved it anew.

**Fix.** Spark gets a plan that can mean only what was checked. `TemporaryViewDrop` turns an analyst's `DROP VIEW` outside the store into the command for a temporary view, or refuses it.
`ChangeStatement` gives its target the full name, and refuses a target that is also a query after `WITH`.

**Test.** `test_use_does_not_let_an_analyst_drop_a_shared_view` in `test_smuggling.py`; `aLaterUseDoesNotRedirectAChange` and `aChangeReachesNoOtherTableThroughACommonTableExpression` in `ChangesTest`.

**Cost.** None measured. A `DELETE`, `UPDATE` or `MERGE` cannot give its target's name to a query after `WITH`.
