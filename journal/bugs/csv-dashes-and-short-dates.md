# Amounts with a dash and short dates became text

**Found by.** An independent tester.

**How it showed.** `9,-` and `5.1.26` loaded as text without a note. `$ (9.50)` was refused without naming `--unit`.

**Cause.** No notation knew a dash in place of the cents. Dates with points were recognised only with padded days and months, and brackets only outside a unit.

**Fix.** `9,-` and `9.-` are 9.00. `5.1.26` may be a version, so a column is refused only if all of its texts may be such dates, and its name does not end in `version`.
A sign or a bracket may stand between a number and its unit.

**Test.** `CsvExactRowsTest.whatIsNoTextIsNotLoadedAsText` and `aFileWithOneReadingLoads`.

**Cost.** Versions that all look like dates need `--types` under another name.
