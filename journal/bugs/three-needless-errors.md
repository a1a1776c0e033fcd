# A `CHECK`, a table function's subquery and `_metadata` of a result failed

**Found by.** Independent testers, as leads.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `CREATE TABLE` with `CHECK (amount > 0)` gave an internal error, and not the refusal of constraints | `ExactCoercion` asked a constraint for its type | It passes over constraints | `ChangesTest.aCheckThatNeedsACastIsRefusedLikeAnyOther` |
| `FROM f((SELECT max(id) FROM t))` could not find `t` | Spark resolves subqueries only in the operators that it knows | The call says that it supports them | `StoredFunctionsTest.aTableFunctionTakesASubquery` |
| `_metadata` of `results()` failed with `TABLE_CHANGED` | The added column made the result look like another | Hidden columns are not compared | `ResultsTest.aResultTellsOfItsFiles` |
