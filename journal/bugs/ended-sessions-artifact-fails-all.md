# One session's artifact failed the queries of all

**Found by.** An independent tester.

**How it showed.** A session called `addArtifact` and ended. From then on every task failed on each executor that had not yet fetched the file. Two sessions that added different files of one name had the same effect at once.

**Cause.** The gateway turns Spark's isolation of artifacts off, so that sessions share their generated code. An added file then goes into the list that all tasks fetch, but is still deleted with its session.

| Option | Outcome |
|---|---|
| Take the file off the list when its session ends | Running jobs have a copy of the list, and two files of one name would still clash |
| Refuse artifacts | An operator's Python modules and jars would stop working |
| Isolate every session | Each query of the command line is a session, and would compile its code anew on every executor |
| Isolate a session when it adds an artifact | Chosen. Spark reads its setting only when it makes a session, so `SessionArtifacts` sets two private fields |

We had guessed that this would be enough. But Spark gives a job of no isolated session the files of all sessions. With `spark.files.overwrite` the clash went away, and a task then read another session's file.
So `SessionArtifacts` also hides the sessions' lists from such jobs.

**Test.** `test_artifacts.py`.

**Cost.** A session that has added an artifact shares no generated code on the executors. Its artifacts lie in a folder of its own there, as on any Spark Connect server.
So other sessions no longer see them, and nor does `SparkFiles.get` in a JVM's task. `ADD FILE` in a session without artifacts serves for that.
