# A night kept a result after the environment had changed

**Found by.** An independent tester.

**How it showed.** With `--set 'day=${env:X}'`, a night kept the result of `${day}` after X changed.

**Cause.** `SessionDefinitions` looked for `env:` and `system:` in the query's own text, comments included, and not in the values.

**Fix.** `TextVariables` tells whether it pasted such a value at any depth.

**Test.** `NightProceduresTest.aResultIsNotKeptIfAVariableLeadsToAChangedProperty`.

**Cost.** An earlier build's result of such a query is refused, since the value that it used was not recorded.
