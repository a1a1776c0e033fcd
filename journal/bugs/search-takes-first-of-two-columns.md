# A search took the first of two columns with one name

**Found by.** An independent tester.

**How it showed.** `reach` answered without a word when two columns of its table had the name that it was given, as they may after a join.

**Cause.** `SearchArguments` took the first match.

**Fix.** It refuses the name with `BAD_ARGUMENT`, for every function that searches transfers.

**Test.** A case of `RingsTest.saysWhatIsWrongWithItsArguments`.

**Cost.** Such a call must rename one of the columns.
