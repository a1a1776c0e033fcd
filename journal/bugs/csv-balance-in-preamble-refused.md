# A bank's preamble was refused for its balance

**Found by.** An independent tester.

**How it showed.** An export in ING's style was refused as having another table above its header. It had loaded at `0206446c`.

**Cause.** Any line above the header with three fields and a number was taken for a possible row, and so was `Saldo;1.234,56;EUR`.

**Fix.** Among at least two other labelled lines, one line of a label, an amount and its currency is part of the title. Two such lines are still refused.

**Test.** `CsvExactRowsTest.aFileWithOneReadingLoads`.

**Cost.** A lone row of that shape among such lines is left out with the title, under its note.
