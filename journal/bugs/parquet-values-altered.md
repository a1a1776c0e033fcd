# Columns of Parquet files were lost or altered in a load

**Found by.** The audit of `167f65e`.

**How it showed.** A file that Spark wrote and pyarrow changed lost an added column, and a renamed one was all NULL. INT96 timestamps
lost their nanoseconds. A column named `_tmp_metadata_row_index` came back as row numbers.

**Cause.** The schema was taken from the note that Spark leaves in a footer, which pyarrow keeps through changes. Spark's reader
cuts INT96 values to microseconds, and fills any column of that name itself.

**Fix.** `ParquetFooter` takes the columns from the stored schema. The note only tells apart the types that Parquet stores alike,
such as an interval and a number. `Int96PrecisionCheck` reads INT96 columns as they are stored, and refuses a value with nanoseconds.
The reserved name is refused for CSV too, since the store's own files are read by the same reader.

**Test.** In `LoadedFilesTest`: `sparksNoteInAFooterDoesNotDecideTheColumns`, `int96NanosecondsAreNotCut` and
`theColumnThatSparksReaderOverwritesIsRefused`. All failed without the fix.

**Cost.** INT96 columns, which Spark writes by default, are read twice, in one more job. That has not been timed.
