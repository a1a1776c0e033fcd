# A self-join over XML with one bad value lost rows

**Found by.** A tester who read the fix for malformed rows in text files.

**How it showed.** On a user's own Spark, a triangle count gave 0 where Spark's own joins gave 2.

**Cause.** Spark's reader of XML leaves out the fields that follow a bad value. The aliases shared one scan, which read a bad column for an alias that never asked for it.

**Fix.** Aliases share no scan of XML.

**Test.** `FileInputsTest.aBadValueInXmlHidesNoKeyFromAnotherAlias`.

**Cost.** Each alias reads the file.
