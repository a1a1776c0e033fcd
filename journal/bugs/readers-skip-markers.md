# A reader that skipped files read a crashed write as whole

**Found by.** A review of the limits in our documents.

**How it showed.** After a crashed overwrite of the rows 1, 2 and 3, a reader with `ignoreCorruptFiles` got 1, 2, 3 and 11. A wildcard such as `part-0*`, a `pathGlobFilter` and a list of names pass over a marker too, and so did a load's wildcard.
A half-published CSV result in an object store read as whole.

**Cause.** A marker works by failing whoever reads it. The object store's placeholder is text, which is valid CSV.

**Fix.** A Spark with our fixes, and `load`, look for markers themselves (`SkippedMarkers`, `FileListing`). They find any in their listing, and those beside the files that a wildcard or a list has chosen.
At first we refused a listed marker only under the options that skip files. A tester then got past one with a `LIMIT`, and with a filter on `_metadata`.
Nor had `pathGlobFilter` been covered, since Spark's listing applies it first. Our test had hidden that, by refreshing a table whose refusal came before each reader. Such a reader's folders are now listed without the filter too.
A CSV result in an object store has a marker until its last part is there.

**Test.** `aReaderThatSkipsFilesGetsAWholeResultOrNone` and `soDoesOneOfACatalogsPartitions` in `InterruptedWritesTest`, `RepeatedWritesTest.aLoadsWildcardDoesNotPassOverAMarker`, and `ResultPublisherTest`.

**Cost.** One more listing of each folder from which files are chosen. A list of old files is refused during an append, although it would be whole. So is a folder that is read by its path, even if a filter would have left the changing partition out. One file that is named by itself is not checked.

**What stays.** A reader that runs none of our code sees only the files that it asks for, and a plain folder cannot change several of those at once. That is the known issue `stock-reader-skips-markers`.
A stream takes each file as it comes, and is not checked either.
