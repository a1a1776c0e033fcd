package org.apache.spark.sql.hypercube

import java.util.concurrent.{CompletableFuture, TimeUnit}

import scala.concurrent.duration._

import org.apache.spark.SparkContext
import org.apache.spark.internal.Logging
import org.apache.spark.scheduler.cluster.CoarseGrainedSchedulerBackend
import org.apache.spark.scheduler.{ExecutorDecommissionInfo, TaskSchedulerImpl}

/**
 * The executors that get no more work because of a fault of their machine. Each counts as lost, but stays alive, since its
 * replacement would have the same fault. After a while it is replaced all the same, in case the fault has been mended.
 */
object WithdrawnExecutors extends Logging {
  val LongestStay: FiniteDuration = 10.minutes

  /** @param staying those that are not yet being replaced. A process may take longer to end than its successor to start */
  private final case class Withdrawn(application: String, all: Set[String], staying: Set[String])

  @volatile private var latest: Option[Withdrawn] = None

  def of(context: SparkContext): Set[String] = in(context).fold(Set.empty[String])(_.all)

  /** Returns false if a quarter of the executors have been withdrawn, since the fault is then more likely elsewhere. */
  def add(context: SparkContext, executor: String, reason: String): Boolean =
    (context.schedulerBackend, context.taskScheduler) match {
      case (cluster: CoarseGrainedSchedulerBackend, scheduler: TaskSchedulerImpl)
          if admit(context, executor, cluster.getExecutorIds().toSet) =>
        logWarning(s"Executor $executor gets no more work, since $reason. It will be replaced within $LongestStay")
        // The executor is not told, or it would leave at once.
        cluster.decommissionExecutors(
          Array(executor -> ExecutorDecommissionInfo(reason)),
          adjustTargetNumExecutors = false,
          triggeredByExecutor = true)
        val running = scheduler.synchronized(scheduler.taskIdToExecutorId.filter(_._2 == executor).keys.toList)
        running.foreach(scheduler.killTaskAttempt(_, interruptThread = true, reason))
        CompletableFuture
          .delayedExecutor(LongestStay.toSeconds, TimeUnit.SECONDS)
          .execute(() => replace(context, executor))
        true
      case _ => false
    }

  /** Does nothing unless the executor has been withdrawn. */
  def replace(context: SparkContext, executor: String): Unit = if (!context.isStopped && of(context)(executor)) {
    synchronized { latest = latest.map(known => known.copy(staying = known.staying - executor)) }
    context.killAndReplaceExecutor(executor): Unit
  }

  private def in(context: SparkContext): Option[Withdrawn] = latest.filter(_.application == context.applicationId)

  private def admit(context: SparkContext, executor: String, alive: Set[String]): Boolean = synchronized {
    val (all, staying) = (of(context).filter(alive), in(context).fold(Set.empty[String])(_.staying.filter(alive)))
    val mayGo = alive.size > 1 && alive(executor) && !all(executor) && staying.size < (alive.size / 4).max(1)
    if (mayGo) latest = Some(Withdrawn(context.applicationId, all + executor, staying + executor))
    mayGo
  }
}
