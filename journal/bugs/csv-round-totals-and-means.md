# Round totals and rows of means loaded as rows

**Found by.** The developer who fixed the other totals.

**How it showed.** `Razem,60` below 10, 20 and 30 was loaded, and so was `Average,20`.

**Cause.** A sum under an unknown label had to agree in three significant digits, and means were never looked for.

**Fix.** A last row is refused if each of its numbers sums three rows or more. Where signs cancel out, as in votes of 1 and -1, it still takes three digits.
It is also refused if half of its numbers are means, and it has a mean's label or is unlikely by chance: the column's standard deviation must be 1,000 times the
number's last significant digit, or 10 times if the row lacks a field.

**Test.** `CsvExactRowsTest.aFileWithTwoReadingsIsRefusedUntilAnOptionChooses`. The file with `e,60.00` below 10, 20 and 30 moved there from those with one reading.

**Cost.** Such a row needs `--footer 0` if it is data. The sum 30 or the mean 15 below 10 and 20 is still a row under an unknown label, since refusing it would refuse many small, ordinary files.
