# A query with an unset variable was published as having no hits

**Found by.** A night that was given `--set contry=KY`.

**How it showed.** `WHERE country = '${country}'` gave no rows, and the result was marked complete.

**Cause.** Spark's substitution never fails. It pastes nothing for an unset setting, and leaves an unset `${env:NAME}` as it is. Reading it showed two more cases. It pastes
`*********(redacted)` if the name or the value looks secret, as `Burlington` does for its "url". And a secure gateway has substitution off, so there even a variable that was set was compared as text.

**Fix.** `TextVariables` pastes the values itself, in the parser that every statement and expression passes, and refuses a variable that it cannot paste. Only checking
before Spark's substitution would have had to refuse `Burlington`. A setting of the engine's that Spark would hide is refused. Spark's lexer finds the comments, where an unset variable does no harm.

**Test.** `MisleadingStatementsTest`. `test_variables_are_not_substituted` expected a secure gateway to take a variable as text. It now expects a refusal that does not hold the secret.

**Cost.** A string that really holds `${name}` must be written `'$' '{name}'`, or passed as a parameter. A Spark of one's own with only our extension keeps Spark's behaviour.
