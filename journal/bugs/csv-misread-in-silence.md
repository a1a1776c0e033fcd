# Ordinary CSV files were misread in silence

**Found by.** The audit of `db1bdbe5`, which saved one file of transfers in 41 ways. Fifteen were acknowledged as something else.

**How it showed.** One `n/a`, a thousands comma or a day-first date made a column text. `b.amount <= a.amount` then compared text,
and a chain disappeared. Semicolons gave one column, a title became the header, and a total became a row. A header that named two
columns `Account` was refused.

**Cause.** The reader knew one dialect and one spelling of each value, and `STRING` was the silent fallback for everything else.

**Fix.** The delimiter, header, footer and each column's notation are found from the file. What stays in doubt is refused with the
option that settles it, and the load prints its types and all that it left out. [csv.md](../decisions/csv.md#files-as-people-save-them) has the choices.

**Test.** `CsvAsSavedTest`, `CsvOptionsTest` and `RemoteCommandsTest.csvOptionsReachTheGateway`. Two assertions of `BadInputTest` held
the faults themselves, and were replaced: that `""` makes a column of numbers text, and that a repeated name is refused.

**Cost.** A text column that is mostly numbers, such as versions `1.2`, `1.3` and `1.3.1`, now needs `--types`.
