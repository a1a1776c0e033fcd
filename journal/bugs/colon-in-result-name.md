# A colon in a result's name failed its query at a URL

**Found by.** An independent tester.

**How it showed.** A night's `at 10:30.sql` failed with a `URISyntaxException` when `--out` was a `file://` URL.

**Cause.** The name of the result's folder of drafts was given to Hadoop's `Path` as a text, which parses what comes before a colon as a scheme.

**Fix.** It is given as a path. HDFS allows no colon in any name, so there the query is refused with `BAD_OPTION` and that reason.

**Test.** `ResultPublisherTest`.

**Cost.** None.
