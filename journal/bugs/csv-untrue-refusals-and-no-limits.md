# Ordinary days were refused, and absurd files were not

**Found by.** An independent tester.

**How it showed.** An append refused `42.0` as a whole number, midnight as a date, Spark's empty parts, and a delimiter after only the rows or only the header. A field of
three million digits or 50,000 columns had no answer in 45 s, and a field of 200 MB exhausted the heap.

**Cause.** Values were held against the spelling of their type, and a header without rows was compared with itself. Nothing had a limit, and `BigDecimal` parses in quadratic time.

**Fix.** Those days load. The splitter refuses a record above 32 MiB or 10,000 fields before any parser sees it, and no text above 1,100 characters is parsed as a number.

**Test.** `CsvExactRowsTest.ordinaryDaysAreAppended` and `whatIsBeyondTheLimitsIsRefused`.

**Cost.** Files beyond the limits no longer load.
