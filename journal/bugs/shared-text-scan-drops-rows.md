# A self-join of text files lost rows

**Found by.** A tester of the clients.

**How it showed.** A self-join over CSV read with `mode=DROPMALFORMED` had fewer rows than Spark's own. `_corrupt_record` differed likewise.

**Cause.** The aliases shared one scan of all their columns, and the reader judges a row by the columns that it is asked for.

**Fix.** Aliases of files with that mode or that column do not share a scan.

**Test.** `aBadValueTouchesOnlyTheAliasThatReadsIt`, in `FileInputsTest`.

**Cost.** Such files are read once for each alias, as Spark reads them.
