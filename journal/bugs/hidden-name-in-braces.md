# A load of `{a,_b}.csv` left `_b.csv` out

**Found by.** A developer or a second reader, while nearby bugs were being fixed. Which of them was not recorded.

**How it showed.** The load was acknowledged with the rows of `a.csv` alone.

**Cause.** A wildcard passes over hidden names, and braces counted as a wildcard even where they spelled a name out.

**Fix.** As in a shell, a hidden name is matched by an alternative that begins with the name's own first character.

**Test.** `LoadedFilesTest.aHiddenNameThatAWildcardSpellsOutIsLoaded`.

**Cost.** `_*` now matches hidden files, where it used to be refused for matching nothing.
