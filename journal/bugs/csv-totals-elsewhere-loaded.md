# Totals on top, above a footnote or in another language loaded as rows

**Found by.** An independent tester.

**How it showed.** Sums doubled with `Total` under the header, a bare sum above a footnote, pandas' `All` and Excel's `Gesamtergebnis`.

**Cause.** A total was compared only with the rows above it. One without a known label had to be the last row, and to lack a field.

**Fix.** A labelled first row is compared with the rows below. The last row that has a number is refused under any label if its sums agree in five significant digits,
or in three if each sums at least three rows. No word was added to the labels.

**Test.** `CsvExactRowsTest.aFileWithTwoReadingsIsRefusedUntilAnOptionChooses`.

**Cost.** A last row that is such a sum by chance needs `--footer 0`. Round sums and means have [their own entry](csv-round-totals-and-means.md).
