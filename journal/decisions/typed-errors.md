# Errors are known by their types

## The problem

Ten regular expressions in `CodedFailure` decided what was retried, on the gateway and again in the client. They tied us to the wording of gRPC, Hadoop, Spark and our own code. One had already stopped matching:
a spill file's message had been reworded, so an unreadable spill was a plain failure, while the test went on passing with its own copy of the old words. A second enum of codes lived in `core`, and was matched to the first by name.

## Options

| Option | |
|---|---|
| Classify in the client, from the exceptions that Spark's client rebuilds, as `9338e7d7` did | No. Those have lost their types, so our own code would still be read from a message, which a query can forge |
| **Classify in the gateway, and send the code in a gRPC trailer** | Built. A session keeps the original exception for a while, so `ErrorCodeInterceptor` sees its causes. Stock clients do not ask for the trailer, and get Spark's errors as before |

Two failures have no type, and are still told by words, each in one small class.

- `FullDisk`: the JDK drops the error's number.
- `AbortedJob`: a job that Spark gives up has no cause, whether it lost its executors or made too large a result. `9338e7d7` called all of these lost workers, and a night would have run such a query six times.

`StorageOutage` uses the class that threw, where Hadoop has only `IOException`. A task's exception that Spark cannot serialise now counts as `FAILED`, since only its text arrives.

## Three uses of Spark's internals that stay

We looked for replacements by reading Spark 4.1.4, and built none.

| | Why it stays |
|---|---|
| `JobInterceptor` | A listener hears of a job after it has begun, which is too late to take a lease on the scratch data that it reads. It never hears of a cancellation that finds no running job, and a join has none for much of its preparation. The gateway could tell a query's scope itself, but `cancelJobGroup` on a user's own Spark would then stop nothing |
| The faked `CommitDeniedException` | A task that starts on the wrong executor must run again without counting as a failure. `TaskKilledException` is the public way, but Spark's scheduler then sees a kill, as for a cancellation. It is the candidate to try, under the fault runs |
| `Thread.stop` | Catalyst's rules and Java's regular expressions look at no interrupt, so without it `planningTimeout` could only abandon a thread that keeps a core for ever. Planning in another process would work, but needs a copy of the session there. It tied us to Java 17, until [JVMTI took its place](../bugs/no-thread-stop-after-java-19.md) |
