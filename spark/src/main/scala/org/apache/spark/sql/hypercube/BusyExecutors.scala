package org.apache.spark.sql.hypercube

import java.util.concurrent.atomic.{AtomicBoolean, AtomicInteger}

import org.apache.spark.{SparkContext, UnknownReason}
import org.apache.spark.scheduler._
import org.apache.spark.scheduler.dynalloc.ExecutorMonitor

/**
 * Keeps dynamic allocation from releasing executors that work without a task of Spark's, in lanes or on a layout.
 * While anything holds them, Spark's monitor, and no other listener, is told that each runs a task.
 */
final class BusyExecutors(context: SparkContext, executors: () => Set[String]) {
  private val holds: AtomicInteger = new AtomicInteger
  private val monitor: Option[ExecutorMonitor] = context.executorAllocationManager.map(_.executorMonitor)

  // The monitor's state belongs to the thread of that queue.
  monitor.foreach(own => context.listenerBus.addToManagementQueue(new Marker(own)))

  /** Until the result is closed, which may be done twice. */
  def hold(): AutoCloseable = {
    count(1)
    val isClosed = new AtomicBoolean
    () => if (!isClosed.getAndSet(true)) count(-1)
  }

  private def count(more: Int): Unit =
    if (monitor.isDefined && holds.addAndGet(more) <= 1) context.listenerBus.post(BusyExecutors.HoldsChanged)

  private final class Marker(monitor: ExecutorMonitor) extends SparkListener {
    private var marked: Set[String] = Set.empty

    override def onExecutorAdded(added: SparkListenerExecutorAdded): Unit = mark()

    override def onOtherEvent(event: SparkListenerEvent): Unit = if (event == BusyExecutors.HoldsChanged) mark()

    private def mark(): Unit = {
      val busy = if (holds.get > 0) executors() else Set.empty[String]
      for (executor <- busy -- marked) monitor.onTaskStart(SparkListenerTaskStart(-1, 0, taskOn(executor)))
      for (executor <- marked -- busy)
        monitor.onTaskEnd(SparkListenerTaskEnd(-1, 0, "", UnknownReason, taskOn(executor), null, null))
      marked = busy
    }

    private def taskOn(executor: String): TaskInfo = new TaskInfo(-1, 0, 0, 0, 0, executor, "", TaskLocality.ANY, false)
  }
}

private object BusyExecutors {
  private case object HoldsChanged extends SparkListenerEvent {
    override protected[spark] def logEvent: Boolean = false
  }
}
