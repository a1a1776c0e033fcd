# A resumed night kept the results of another store, time zone or setting

**Found by.** The audit of `167f65e`.

**How it showed.** A night was run again into its folder from another store whose version had the same number, in another time zone, or with another `--set day=`. Each time it exited with 0 and the old answer.

**Cause.** A result was taken for the night's own if the query's text and the version's number agreed.

**Fix.** The hash in a run's id also covers a `BatchContext`: the id of the load that made the version, the time zone, and the command's settings. A result with another hash fails its query, as one of another text does. `night.json` has the load's id, so another store is refused before anything changes.

**Test.** `RemoteCommandsTest.aResumedNightKeepsNoResultOfOtherSettings` and `aNightIsNotResumedOnAnotherStore`. `EqualQueriesTest` expected exit code 0 from a night that was resumed with another setting, and now expects 1.

**Cost.** There is a new procedure, `read_context`, and a new field in `night.json`. The results of an earlier build are not kept by a resumed night. Every `--set` of `spark.sql.*` counts, even one that only tunes.
