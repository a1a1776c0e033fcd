# A table with the columns sira and sıra could not be read

**Found by** an independent tester.

**How it showed.** It was acknowledged, and `SELECT *` then failed with an internal error.

**Cause.** We compared names in lower case. Spark's resolver uses `equalsIgnoreCase`, to which the two are equal.

**Fix.** Names that are equal in either way are refused.

**Test.** `ChangesTest.namesThatSparkCannotTellApartAreRefused`.

**Cost.** A table cannot have both such names.
