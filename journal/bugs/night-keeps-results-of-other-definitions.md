# A night kept results of other settings and definitions

**Found by.** An independent tester.

**How it showed.** Called again with the same `out`, `hypercube.night` reported the old results as complete after a variable, parameter or setting had changed. `CALL night` did so after `USE`, `SET VAR` or a replaced temporary view.

**Cause.** The Python function sent an empty list of chosen settings, which took the place of the session's. A site's driver is also started with its job's settings, and those never counted as the session's. `BatchContext` knew nothing of the session's other state.

**Fix.** The function sends no such list. `SessionDefinitions` adds the current database, and the temporary views, variables and SQL functions that a query names, directly or through each other. In a site's driver it adds the parameters, the pasted variables and the settings that Spark would keep with a view. It goes by words, since the digest of a plan is missing for a query that reads files or the clock.

**Test.** `NightProceduresTest.aResultOfOtherDefinitionsIsNotKept` and the test after it; `test_a_night_keeps_no_result_of_other_settings` in `test_own_spark.py`.

**Cost.** A result is also refused if a column merely shares its name with a changed variable or view, or if a view over an RDD or with a UDF was made again. A night that an earlier build began in a site's driver, or with such definitions, refuses the results that it had. The code of a registered UDF and the text of a view in another catalog are still not compared.

**Later.** Those two stayed open, until [a result was judged by its plan](../decisions/result-provenance.md) and the matching of words was deleted.
