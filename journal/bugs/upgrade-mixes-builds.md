# During a rolling upgrade a gateway ran with executors of another build

**Found by.** A tester of the operator's procedures.

**How it showed.** With two of three machines upgraded, every join at the third gateway failed with exit 1 and an
`InvalidClassException`. No wrong answer was seen, but only Java's check of serialised classes stood in the way, and records and
packed bytes have no such check.

**Cause.** A worker started each executor with the class path of its own build, for whichever gateway asked. The class path is in a
file of JVM options that the worker writes and the gateway names, and that file had one name for all builds. A sibling: an
operator's `spark.executor.extraJavaOptions` replaced the file's name, and with it the executor's heap and class path.

**Fix.** The file is named after its build. A worker keeps one for every build that is installed beside its own, and looks for new
builds while it runs. A gateway names the file of its build, so all of its executors run its code, on upgraded machines and on the
others. Where that build is not installed, Java does not start the executor. An operator's options are added after the file.

Giving each gateway only the workers of its build was the other way. Spark's master can do that only through custom resources,
which would have changed scheduling and recovery in every cluster, and the first and last gateway would have had one machine.

**Test.** `ExecutorOptionsTest`. By hand, one machine of three was upgraded under queries, between two builds whose join tasks cannot
read each other. An old and a new gateway both answered rightly, each with executors of its own build on the other build's workers.

**Cost.** The file's name is a protocol between gateways and workers, and it has changed. An earlier build does not say which build it
is, so the upgrade from one needs all nodes restarted together; otherwise executors do not start across the two builds. Both builds must
be on every machine during an upgrade. A worker's supervisor lists the folder of builds each time that it examines the worker.
