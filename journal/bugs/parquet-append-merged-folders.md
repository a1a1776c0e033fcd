# An append of Parquet files merged two folders

**Found by.** A developer, by reading the code.

**How it showed.** Files under `ledger=1.10` got the value 1.1 in a table that had `ledger=1.1`, whichever came first.

**Cause.** Only the folders of one first load were compared with each other.

**Fix.** Parquet files follow the rule of CSV files, by the same code. A first load chooses no type that writes a folder's number with other places, and an append refuses
such a folder until `--types` names the column's type. For that, `--types` now serves the columns that folders give to Parquet files.

**Test.** `CsvExactRowsTest.anAppendOfParquetMergesFoldersOnlyWhenToldTo`.

**Cost.** `price=9.50` gives a decimal where Spark gives a double, or text if other folders have other places. Appending it to a `DOUBLE` column needs `--types`.
