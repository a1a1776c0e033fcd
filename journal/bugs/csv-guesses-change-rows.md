# The CSV loader's guesses changed or dropped real rows

**Found by.** A second reading of the new loader.

| How it showed | Cause | Now |
|---|---|---|
| A clean file's `1.250` was appended as 1250, beside a file that had `2,5` | One value settled the decimal mark for all files, and an append skipped the check that a first load has | Refused without `--decimal`, unless all files have semicolons |
| An American file's `01/02/2026` became 1 February, beside a file that had `02.01.2026` | Dates with points counted as evidence that the day comes first | They settle nothing about dates with slashes |
| The last row, of the firm Total, was left out | Its flag of 1 was the sum of the flags above, and one such column was enough | A full row is refused if another of its numbers is no sum |
| `Total,3.50,EUR` and `Total for March,3.50` became rows, which doubles a sum | Any further text ruled a total out | Refused if all of the row's numbers are sums |
| A file of one column lost its header, and its first row `LHR\|JFK` became the names | One number anywhere below, in `CDG\|747`, was taken to prove that | Refused, unless a column below is mostly numbers or dates |
| An append stored `(42)` as -42 and `555 123` as 555123 | A first load takes them for identifiers, but an append did not | Refused, as `0042` is |
| A file without a header lost its first row, `ACC1,ACC2` | Only numbers and dates marked a line as a row | Refused if a field differs from the one below only in digits |
| Whole amounts beside `(20)` or `1 234` became text, and `value_date` 46052 a number | The loader guessed, and only made a note | Refused until `--types` says what they are |

**Test.** `CsvAsSavedTest`.

**Left as it is.** One file's `30/01/2026` still settles another's `01/02/2026`, since a folder with one file for each day needs that.
