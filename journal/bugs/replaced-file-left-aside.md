# A crash left a replaced file or table under another name

**Found by.** A review of the limits in our documents.

**How it showed.** A driver died while `df.write` replaced a single file, or a `saveAsTable` table. The path or the name was then missing, and the manual said to rename the old data back.
The tests showed worse. The next append began a new folder or table, so the old rows were gone without an error. A catalog's table over the file read as empty.

**Cause.** No file system turns a file into a folder in one step, and no catalog of Spark's swaps two tables. Between the two renames the old data had a random name, which nothing looked for.

**Fix.** The names now follow from the target's, and whoever writes there next looks for them.

| Left aside | The next write |
|---|---|
| A file, in `.replaced-HASH` (`ReplacedFile`) | Finishes the move. Until then markers stand in the file's place, and a table over it is refused |
| A table and its complete successor (`TableSwap`) | Renames the old table back. `CREATE TABLE` does so too |
| An external table that was being replaced at a given path | Goes on if it is an overwrite, and is refused otherwise. The folder may hold either table's files, so neither definition can be trusted |

An old table is renamed back only while its successor's draft exists. Otherwise a crash just before its drop would revive it after a later `DROP TABLE`.

**Test.** In `InterruptedWritesTest`, `aCrashLeavesASingleFileOrWhatReplacesIt` no longer looks into the hidden folder. `aTableOverThatFileIsNeverEmptyAndTheOverwriteCanBeRepeated` and
`theNextSaveAsTableFindsTheTableThatACrashLeftAside` are new. The last crashes Spark's in-memory catalog before each change. No Hive metastore was tried.

**Cost.** One or two look-ups for each write, and one listing of table names for each new table of files. Readers of a replaced file's neighbours fail for the moment of the move.
