# A large DOUBLE became Infinity in a FLOAT column

**Found by.** An independent tester.

**How it showed.** Inserting 1e300 into a FLOAT column stored Infinity.

**Cause.** Spark's cast to FLOAT never fails, and our check of assignments let a floating target round without limit.

**Fix.** `CastLoss` refuses a finite value that would become infinite.

**Test.** A case of `TextAndDecimalsTest.aVariableOrAnArgumentIsNotRounded`.

**Cost.** Each DOUBLE that is assigned to a FLOAT is checked.
