# Parquet files in `column=value` folders were left out or given other values

**Found by.** The audit of `167f65e`.

**How it showed.** A file beside such folders was left out. `007` became 7, a long decimal was rounded, a folder overwrote the file's
own column, and `day=1/raw/hour=3` lost `day`. A wildcard over the folders dropped their column. A comparison with the folders that
pyarrow and DuckDB write also showed `zürich` loaded as `zÃ¼rich`, from CSV as well.

**Cause.** Spark's partition discovery chose the files, the columns and their values. Its decoder takes each `%XX` for one character.

**Fix.** `FolderColumns` reads the folders for both formats, and decodes their escapes as UTF-8. For Parquet a column keeps the type
that Spark gives it, unless that would alter a value or make two equal; it is then a string. An append takes the type from the
table. A file's own column wins over its folder's. A file that lacks a column of the others is refused by name.

**Test.** `folderValuesAreNotAltered` and `aFileBesideColumnFoldersIsNotLeftOutAndAFilesOwnColumnIsKept` in `LoadedFilesTest` failed
without the fix. `folderValuesKeepSparksTypesWhereThoseAreExact` guards the types that were right.

**Cost.** A new table from `month=01` has a string where it had a number. A wildcard such as `day=*` now gives a column, so an append
with it is refused by a table that lacks that column.

**A second reading** found that `day=*` over CSV files which have a column `day` too was now refused, for two columns of one name. The
file's own column wins there as well (`LoadedFilesTest.aCsvFilesOwnColumnIsKeptToo`).
