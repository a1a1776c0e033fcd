# A parameter's text was read as a variable

**Found by.** An independent tester.

**How it showed.** With `day` set to `MON`, the parameter `x${day}` became `xMON` in a view or a SQL function.

**Cause.** Spark pastes a parameter into the text that it saves, and replaces variables each time it parses that text.

**Fix.** `PastedParameter` writes such a string as adjacent literals: `'x$' '{day}'`.

**Test.** `MisleadingStatementsTest.aParameterHoldsNoVariableThoughItsStatementIsParsedAgain`.

**Cost.** None. A stored view that was made with such a parameter must be made again.
