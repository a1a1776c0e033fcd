# A night kept the result of another version of a Delta table

**Found by.** An independent tester.

**How it showed.** A view's `versionAsOf` went from 0 to 1, and a night in the same folder reported the old count as complete.

**Cause.** `PlanDigest` knew files by their root paths and options, and Delta Lake keeps the version in its file index.

**Fix.** `PlanDigest.ofRequest` covers the version. Signing results with it would refuse those of every stored night over Delta Lake. So `SessionDefinitions` records in `_pins` which request first had the old digest. That request keeps it, and any other is signed with its own.

**Test.** `ForeignTablesTest.aResultOfAnotherDeltaVersionIsNotKept`.

**Cost.** Two small files in `_pins` for each such view. A night that an earlier build began has no such record, so its first resumption is taken to ask for the same version.

**A cost that another independent tester found.** A night that an earlier build began, with views of several versions of one Delta table, refuses all but one of their results with `OUTPUT_EXISTS` when it resumes.
