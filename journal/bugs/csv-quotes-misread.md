# Two stray quotes swallowed the rows between them

**Found by.** An independent tester.

**How it showed.** A feed without quoting was saved with 2 of 5,003 rows, because one memo began with a quote and a later one ended with one. In a file that Spark wrote, each quoted backslash was doubled.

**Cause.** Every file was read by RFC 4180, which allows both readings.

**Fix.** `CsvSplitter` notes whether the lines of a quoted field also fit the header one by one, and whether quoted backslashes come only in pairs. Unless the rest of the file
rules the other reading out, the load asks for the new `--quotes`. Commons CSV's own escape option was no use, since it also turns an unquoted `\t` into a tab.

The property test showed that a bad quote also made a wrong delimiter win, by cutting the right one's sample short, and that Univocity's detector broke ties in favour of
decimal commas. The first is now refused for its quote, and the detector is gone: a tie is refused, unless one side is a comma between digits.

**Test.** `CsvExactRowsTest`, and `CsvRoundTripTest`.

**Cost.** A file with `--quotes backslash` is read by one task.
