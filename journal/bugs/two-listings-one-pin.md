# A night took two listings of one folder for one

**Found by.** An independent tester.

**How it showed.** A program read a Parquet folder, appended 20 rows, read it again, and made a view of the difference. Spark counted 20 rows in it, and the night published 0. A view that was built on a replaced view also got its successor's files.

**Cause.** A pin's name held only the path and the innermost view.

**Fix.** `ViewListings` adds the first view that holds the listing and its place there, unless it is the first listing of the innermost view itself. Naming pins by the outermost view was rejected, since two views on one listing would no longer share a pin. A hash of the files would change when the night is resumed. A listing with the same files as the first of its name begins with a copy of that pin, so stored nights keep their state.

**Test.** `ForeignTablesTest.eachListingOfAFolderKeepsItsOwnFiles`. The test after it covers stored pins.

**Cost.** One more file in `_pins` for each such listing. Wrong results that were already published stay.

**Found later.** Another independent tester added an unused view to a killed night's program, and the resumed night counted 10 rows in one result and 20 in another. A pin is named after the first view, by name, that holds its listing. [One pin for each table](../decisions/one-pin-for-a-table.md) mended that.
