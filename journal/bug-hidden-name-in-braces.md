# A load of `{a,_b}.csv` left `_b.csv` out

**How it showed.** The load was acknowledged with the rows of `a.csv` alone.

**Cause.** A wildcard passes over hidden names, and braces counted as a wildcard even where they spelled a name out.

**Fix.** As in a shell, a hidden name is matched by an alternative that begins with the name's own first character.

**Test.** `LoadedFilesTest.aHiddenNameThatAWildcardSpellsOutIsLoaded`.

**Cost.** `_*` now matches hidden files, where it used to be refused for matching nothing.
