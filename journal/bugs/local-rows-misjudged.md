# The check of local rows refused honest slices, and passed offsets that run backwards

**Found by.** A tester who read the fix for [local rows that read a gateway's memory](local-rows-read-memory.md).

**How it showed.** An analyst's `createDataFrame(table.slice(0, 1))` was refused if the slice had only empty lists of strings. A string with
the offsets 5 and 3 was accepted, and reached Spark with a length of -2. So was a list that ended far beyond its elements.

**Cause.** The check held every offset in a buffer against the size of the data, also those that belong to no row. It looked neither at
their order nor at the offsets of lists.

**Fix.** `CheckedArrowReader` follows the values that Spark will read, from the batch's rows through lists and structs. Their offsets must not
decrease, and must end within the data or the elements.

**Test.** `test_local_rows_read_no_memory_beyond_their_own` and `test_an_honest_slice_of_an_arrow_table_passes`, in `test_smuggling.py`.

**Cost.** None.
