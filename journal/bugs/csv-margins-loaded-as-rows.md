# The margin of a pandas pivot table loaded as a row

**Found by.** An independent tester.

**How it showed.** `All,49.2` below 8.5 and 130.5 was loaded. It is the mean of rows that the file does not hold.

**Cause.** A row without a total's label counted as a summary only if it held the sums or the means of the file's own rows.

**Fix.** A last row whose only text is `All`, `Overall` or a weighted mean's label is refused, whatever its numbers are. `ALL`, a currency, stays a row. A second tester found that a count under a name such as `transfer_id` was overlooked, which is mended too.

No fix is possible where the label is unknown too. `payee,amount / a,8.5 / b,130.5 / Razem,49.2` is, byte for byte, also a list of three payees, and a rule that refuses it
refuses every such list. The same holds for 30 below 10 and 20. Both stay in the known issues, and `--footer 1` leaves the row out.

**Test.** `CsvExactRowsTest.aMarginIsNoRowWhateverItHolds`.

**Cost.** A real last row with such a name needs `--footer 0`.
