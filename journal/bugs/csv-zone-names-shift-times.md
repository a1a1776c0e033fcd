# 12:00 BST was saved ten hours early

**Found by.** An independent tester.

**How it showed.** With `z` in `--date-format`, `BST`, `IST` and a summer's `MST` gave other instants, and `02:10 CET` came before `02:40 CEST`.

**Cause.** Java turns a zone's name into some region, whose rules then give the offset.

**Fix.** `CsvDateNotation` has the offsets of the names that have only one, and refuses the others. It also refuses a region's time in the hour when its clocks change.

**Test.** `CsvExactRowsTest.aZonesNameIsReadOnlyIfItHasOneOffset`.

**Cost.** `CST` and `PST` are refused, since China and the Philippines write them too.
