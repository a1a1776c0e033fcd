# A field's name, a field's comment or a variant could become an operator's SQL

**Found by.** A developer who tried to get round the gateway's guards.

**How it showed.** A struct with a field named `a', upper('x'), 'b`, passed as a parameter, gave two fields, one of them `X`. A variant that was
passed to `EXECUTE IMMEDIATE` left its quotes in the same way, and so did a field's comment when a shell restored a variable at another
gateway. An analyst gained nothing, since the guards see the text that results. But an operator may take any of the three from an analyst's file.

**Cause.** Spark pastes parameters into the text with `Literal.sql`, which escapes neither field names nor a variant's JSON. `DataType.sql`
escapes a comment's quotes, but not its backslashes.

**Fix.** `ParameterGuard` refuses a parameter with a quote or a backslash in those places. `session_state` leaves comments out of a variable's type.

**Test.** `test_parameters.py`, and `ProceduresTest.aFieldsCommentIsNeverRestoredAsSql`.

**Cost.** Such a value must be passed as text. A restored variable's fields have no comments.
