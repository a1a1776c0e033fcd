# A `--param` met DECIMAL and FLOAT columns as a DOUBLE

**Found by.** An independent tester.

**How it showed.** `DELETE ... WHERE acct = :a` over a DECIMAL(20, 0) deleted the neighbouring account too, and `f = :f` found no FLOAT 0.1. Without ANSI mode, arithmetic also rounded a BIGINT, and `IN` compared numbers as text.

**Cause.** The value is pasted as a string, and Spark casts both that and the column to DOUBLE.

**Fix.** A comment marks the pasted string, so the mark also lasts in a view's text. `TextParameters` holds back Spark's coercion of the expression around it, and `MixedOperands` makes the text an exact number if the other operands are numbers. Pasting a number would not do, since `01` must stay text beside a STRING. Converting every string literal would change the types of queries that have no parameter.

**Test.** `TextParametersTest`, with ANSI mode on and off.

**Cost.** `amount * :rate` and `coalesce(:a, amount)` are DECIMAL where they were DOUBLE. An error's excerpt of the statement shows the value in place of `:name`. A column made by `SELECT :a` is still a STRING, with Spark's coercion.
