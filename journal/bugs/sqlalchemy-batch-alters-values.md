# A batch saved 17 as '17.0'

**Found by.** An independent tester.

**How it showed.** `to_sql` into a text column saved each value in the type of its neighbours, and refused a number beside a text.

**Cause.** The dialect sends a batch as one `INSERT ... VALUES`. Spark widens each column of a list to one type before it casts that to the table's.

**Fix.** `InsertedTexts` casts each cell for a stored table's text column by itself, for every client. A second tester found that a list with an alias or after a `WITH` was still widened. Other widenings were exact or refused already.

A cast in the dialect would be wrong. pandas describes a column of Decimals as text even when it appends to a DECIMAL column, so only the gateway knows the column's type.

**Test.** `ChangesTest.aTextColumnGetsFromEachRowOfAListWhatThatRowAloneWouldGive`, and `test_sqlalchemy_values.py`.

**Cost.** None.
