# Appends merged folders, and stored amounts as text

**Found by.** An independent tester.

**How it showed.** `ledger=1.10`, appended to `ledger=1.1`, became 1.1. After a day with only `NA` or `""` in a column, 9.50 and 100.00 were appended as text.

**Cause.** Only a first load compared its folders' names. The check for a column without values counted only NULLs.

**Fix.** A folder's number must have the places that its type writes, unless `--types` names the type. A stored column whose least and greatest texts are both marks
for a missing value counts as having no value.

**Test.** `anAppendMergesFoldersOnlyWhenToldTo` and `marksForMissingValuesDoNotShowThatAColumnIsText`, in `CsvExactRowsTest`.

**Cost.** Such appends need `--types`. The folders `1.5` and `2.50` of a first load are text. Folders of Parquet files are not checked in this way.
