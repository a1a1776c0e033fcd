# A single cell joined on the wrong column of a window

**Found by.** Random nights against DuckDB, whose rings and chains looked up a table's latest rows: 12 of 168 answers lacked rows.

**Cause.** A single cell takes its inputs' columns by position, and each input used to have exactly those that the block scans. After
its hops are folded the block is read anew, which strips an input of its filters and projections. A window then gave all its columns. A grid
asks for columns by name and was right. Hops are folded only on one machine.

**Fix.** `SingleCellBlock` projects an input whose columns are not the scanned ones. Doing that in `HopFolding` would have left the trap for the next caller.

**Test.** `SingleCellInputsTest`. The tests of folding had no input outside a hop.

**Found beside it.** A NOT IN under an OR failed with `UNSUPPORTED_CALL` if Spark built its left side. `JoinTranslator` asked that kind of join for its SQL, only to word a remark.

**What found nothing more.** After the fix, 690 random queries and 570 written ones ran in nights, on tables of up to 2.1 million rows, against DuckDB or
Spark's own joins. They had choices of keys, bands of differences, collations, recursions and latest rows. One `collect_list` that was read twice differed from
itself, as it does in Spark. Twelve random queries overflowed where DuckDB did not, and eleven of them do so in Spark too.
