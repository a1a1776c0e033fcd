# Totals without a label loaded as rows

**Found by.** An independent tester, with exports of DuckDB and pandas.

**How it showed.** A `ROLLUP` of two keys, a total in the first row, `6,,,358.15`, `358.15,`, `ALL,ALL,358.15`, unlabelled means, and an `Average` above a `Total` all loaded.

**Cause.** Only the last row with a number was compared with the others, and only if it had one of three shapes.

**Fix.** `CsvTotals.isSummary` compares a row of any shape: five digits of a sum suffice, or three if the row lacks a field. It is asked about the first row, the last nine
and the emptiest. A row without keys is also compared with the fraction of the sums that a `ROLLUP` or `CUBE` gives. `isBareSum` stays for sums of fewer digits.

**Test.** `CsvExactRowsTest.theValueThatARefusalNamesLeavesOnlyTheRows`, with look-alikes in `aFileWithOneReadingLoads`.

**Cost.** A real row that agrees by chance needs `--footer 0`. Each row's filled fields are counted. A weighted mean cannot be checked, and still loads.
