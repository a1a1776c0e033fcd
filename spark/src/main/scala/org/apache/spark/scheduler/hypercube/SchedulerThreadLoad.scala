package org.apache.spark.scheduler.hypercube

import java.lang.management.{ManagementFactory, ThreadInfo, ThreadMXBean}

import scala.jdk.CollectionConverters._

import org.apache.commons.lang3.ThreadUtils

/**
 * Measures the driver's threads through which every task passes. One of them can be saturated while most of the driver's
 * cores idle. A thread counts as busy unless it waits for work, since a saturated one spends much of its time waiting
 * for a lock or a core, which its CPU time does not show.
 *
 * @param names of the threads. Those that do not exist are left out
 */
final class SchedulerThreadLoad(names: Seq[String]) {
  private val threads: ThreadMXBean = ManagementFactory.getThreadMXBean
  private var earlier: Map[Long, ThreadInfo] = Map.empty
  private var earlierNanos: Long = System.nanoTime

  threads.setThreadContentionMonitoringEnabled(true)

  /** The part of the time since the last call for which the busiest was busy, from 0 to 1. The first call gives 0. */
  def measure(): Double = {
    val (before, nanos) = (earlier, System.nanoTime)
    val millis = ((nanos - earlierNanos) / 1e6).max(1)
    val ids = names.flatMap(ThreadUtils.findThreadsByName(_).asScala).map(_.getId)
    earlier = ids.flatMap(id => Option(threads.getThreadInfo(id)).map(id -> _)).toMap
    earlierNanos = nanos
    val loads = for {
      (id, now) <- earlier
      last <- before.get(id)
      // The JVM does not time a wait that began before it was asked to.
      if now.getThreadState != Thread.State.WAITING || now.getWaitedCount != last.getWaitedCount
    } yield 1 - (now.getWaitedTime - last.getWaitedTime) / millis
    loads.foldLeft(0.0)(_ max _).min(1)
  }
}

object SchedulerThreadLoad {

  /** The first offers slots and launches tasks, and only a cluster's driver has it. The second makes and ends stages. */
  val SparksThreads: Seq[String] = Seq("dispatcher-CoarseGrainedScheduler", "dag-scheduler-event-loop")
}
