# A load of `[_a]*` or `{a,\_b}` left `_b` out

**Found by.** A tester who read the fix for [a hidden name in braces](hidden-name-in-braces.md).

**How it showed.** The load was acknowledged with the rows of `a` alone. A sibling, `{a,_[b,c]}`, failed with a syntax error of a
regular expression.

**Cause.** An alternative counted as spelling out a hidden name only if its very first character was the name's. Alternatives were also
split at commas inside brackets.

**Fix.** The first character may be escaped, or listed in leading brackets that are not negated. A range that only spans it, such as
`[A-z]`, still passes over hidden names. A comma inside brackets does not end an alternative.

**Test.** `LoadedFilesTest.bracketsAndEscapesSpellAHiddenNameOutToo`.

**Cost.** None.
