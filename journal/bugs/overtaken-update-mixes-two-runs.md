# An UPDATE that an append overtook mixed two runs

**Found by.** An independent tester.

**How it showed.** Beside a feed, `SET number = monotonically_increasing_id()` stored duplicates, `current_timestamp()` had two values, and a stored function that was replaced meanwhile was applied in both definitions.

**Cause.** A statement without a subquery kept the files of its first run, and ran again over the appended files alone. Nothing asked whether its expressions meant the same the second time.

**Fix.** The files are kept only if the plan is deterministic, and uses no stored function, variable or current time. A text such as `'now'` that is cast to a time counts too, also inside `to_timestamp`, which a second tester found missing. Any other statement runs again whole.
The statement is parsed once, so its literals are the same in each run.

**Test.** `StatementRacesTest.anOvertakenUpdateGivesWhatOneRunWould` and `ChangesTest.anOvertakenUpdateCallsOneDefinitionOfItsFunction`.

**Cost.** Such a statement, as `DELETE ... WHERE ts < now() - INTERVAL 1 YEAR`, does its work twice beside a feed. The feed waits during the second run, as it does for a statement with a subquery.
