# A resumed night refused the result of an unchanged DataFrame

**Found by.** An independent tester.

**How it showed.** If a view with a lambda, `to_json` or a pivot was made again, its query failed with `OUTPUT_EXISTS`.

**Cause.** `PlanDigest` could describe neither a lambda's variable nor a function's options. Without Spark Connect, a pivot's columns also carry the serial number of their DataFrame.

**Fix.** A definition's digest covers those variables and options, and constant arrays and maps. It leaves out that number.

**Test.** `aResultOutlivesAnEqualDataFrameButNoOther` and `aResultOutlivesAnEqualPivot` in `NightProceduresTest`.

**Cost.** A view whose columns carry that number has another digest than before, so a result that an earlier build made of it is refused.
