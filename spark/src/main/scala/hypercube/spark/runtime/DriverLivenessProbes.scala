package hypercube.spark.runtime

import java.util.function.BooleanSupplier

import org.apache.spark.sql.hypercube.SchedulerProbes

/** Lets a watchdog find out whether a driver still schedules. */
final class DriverLivenessProbes private[spark] (runtime: DriverRuntime, workWaits: BooleanSupplier) {
  private val spark = new SchedulerProbes(runtime.context)

  /**
   * By the name of what it tests, a call through the same threads and locks that real work uses. It returns soon however
   * busy the driver is, and blocks for as long as that part is stalled.
   */
  val probes: java.util.Map[String, Runnable] = java.util.Map.of(
    "Spark's DAG scheduler",
    () => spark.dagScheduler(),
    "Spark's task scheduler",
    () => spark.taskScheduler(),
    "Spark's listener bus",
    () => spark.listenerBus(),
    "the engine's endpoint",
    () => runtime.ping(),
    "the work that waits for idle executors",
    () => awaitProgress()
  )

  private def awaitProgress(): Unit = {
    val before = spark.tasksLaunched
    while (workWaits.getAsBoolean && executorsAreIdle && spark.tasksLaunched == before)
      Thread.sleep(DriverLivenessProbes.PollMillis)
  }

  private def executorsAreIdle: Boolean =
    runtime.scheduler.executors.nonEmpty && runtime.scheduler.runningTasks == 0 && !runtime.awaitsExecutors
}

private[spark] object DriverLivenessProbes {
  private val PollMillis = 100L
}
