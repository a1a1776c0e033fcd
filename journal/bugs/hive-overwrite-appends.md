# An overwrite of a Hive table at a given path appended

**Found by.** An independent tester, with a real metastore.

**How it showed.** Three overwrites by `saveAsTable`, with the format `hive` and a `path`, left the rows of all three. Stock Spark does the same.

**Cause.** Spark drops the external table, which keeps its files, and fills the new one by an append.

**Fix.** Such a table is created without rows under its draft's name, and filled by an `INSERT OVERWRITE`. That holds too if only the files exist.

**Test.** `test_an_overwrite_of_a_hive_table_at_a_given_path_keeps_no_old_row`, in `test_own_spark.py`.

**Cost.** One more statement. The folder of a partition that the new rows lack stays, but is not part of the table.
