# `expire` deleted versions that it was told to keep

**Found by.** An independent tester of the operator's tools.

**How it showed.** `older_than_hours => 0.5` expired versions that were seconds old.

**Cause.** Spark casts an argument to its parameter's type, which made 0.5 into 0. Every whole-number parameter had this fault.

**Fix.** `WholeArguments` converts such an argument exactly, or refuses it with `BAD_OPTION`. 2.0 is still 2.

**Test.** `ChangesTest.aFractionIsNotCutDownToAWholeNumber`.

**Cost.** None.
