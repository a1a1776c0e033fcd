# A batch saved 17 as '17.0'

**Found by.** An independent tester.

**How it showed.** `to_sql` into a text column saved each value in the type of its neighbours, and refused a number beside a text.

**Cause.** The dialect sends a batch as one `INSERT ... VALUES`. Spark widens each column of a list to one type before it casts that to the table's.

**Fix.** Where a column's cells differ in type, `InsertedCells` casts each to the stored table's type by itself, for every client. Columns with structs are still widened first.
The first fix knew only plain text columns, and we took the other widenings for exact. A second tester showed 16777217 beside a FLOAT, a time in a skipped hour, and lists with an alias or after a `WITH`.

A cast in the dialect would be wrong. pandas describes a column of Decimals as text even when it appends to a DECIMAL column, so only the gateway knows the column's type.

**Test.** `ChangesTest.aColumnGetsFromEachRowOfAListWhatThatRowAloneWouldGive`, and `test_sqlalchemy_values.py`.

**Cost.** None. A long decimal beside `1e3` is now saved exactly, so `TextParametersTest` asserts that refusal for `FROM VALUES`.
