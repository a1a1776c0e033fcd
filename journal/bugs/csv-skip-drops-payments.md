# The option that a refusal named dropped payments

**Found by.** An independent tester.

**How it showed.** A file with subtotals was refused with `--skip 'Total'`. With that, the payments to the firm Total went too.

**Cause.** `--skip` could name only a field, in any column.

**Fix.** A pattern with bars describes a whole row. The refusal names the total's shape, such as `Total||*`, or its exact fields if a payment has that shape too.

**Test.** `CsvExactRowsTest.theSkipThatARefusalNamesKeepsTheFirmTotal`.

**Cost.** Totals that have the shape of payments are named one at a time. Only a file's first 32 labelled rows are compared.
