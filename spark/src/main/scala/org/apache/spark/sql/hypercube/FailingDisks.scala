package org.apache.spark.sql.hypercube

import java.util.concurrent.{CompletableFuture, TimeUnit}

import scala.collection.mutable
import scala.concurrent.duration._
import scala.jdk.CollectionConverters._

import hypercube.core.tile.CorruptBlockException
import org.apache.commons.lang3.exception.ExceptionUtils
import org.apache.spark.{ExceptionFailure, FetchFailed, SparkContext}
import org.apache.spark.scheduler._
import org.apache.spark.scheduler.cluster.CoarseGrainedSchedulerBackend
import org.slf4j.LoggerFactory

/**
 * Gives no more work to an executor whose disk goes on damaging files: one on which damage is found a second time, in a
 * file that was written after the first. It then counts as lost, but stays alive, since its replacement would have the
 * same disk. After a while it is replaced all the same, in case the disk has been mended.
 */
final class FailingDisks private (private val context: SparkContext) extends SparkListener {
  import FailingDisks._

  private val strikes = mutable.Map.empty[String, Strike]

  @volatile private var withdrawn = Set.empty[String]
  @volatile private var latestTask = -1L

  override def onTaskStart(start: SparkListenerTaskStart): Unit = latestTask = latestTask.max(start.taskInfo.taskId)

  /**
   * A map output bears the number of the task that wrote it. Other damaged files are dropped when a task meets them, so
   * those that its third attempt meets are new.
   */
  override def onTaskEnd(end: SparkListenerTaskEnd): Unit = end.reason match {
    case failed: FetchFailed if failed.bmAddress != null && DamagedOutput.findFirstIn(failed.message).isDefined =>
      strike(failed.bmAddress.executorId)(failed.mapId > _.latestTask)
    case failure: ExceptionFailure if failure.exception.exists(showsOwnDamage) =>
      strike(end.taskInfo.executorId)(_ => end.taskInfo.attemptNumber >= ThirdAttempt)
    case _ =>
  }

  private def strike(executor: String)(isWrittenAfter: Strike => Boolean): Unit = context.schedulerBackend match {
    case cluster: CoarseGrainedSchedulerBackend =>
      val all = cluster.getExecutorIds().toSet
      val mustGo = synchronized {
        strikes.filterInPlace((_, first) => (first.time + Memory).hasTimeLeft())
        val isRepeat = strikes.get(executor).exists(isWrittenAfter)
        strikes.getOrElseUpdate(executor, Strike(Deadline.now, latestTask))
        withdrawn = withdrawn.intersect(all)
        // If many seem to fail, the fault is more likely the reader's or ours.
        val mayGo = all.size > 1 && all(executor) && !withdrawn(executor) && withdrawn.size < (all.size / 4).max(1)
        if (isRepeat && mayGo) withdrawn += executor
        isRepeat && mayGo
      }
      if (mustGo) withdraw(cluster, executor)
    case _ =>
  }

  private def withdraw(cluster: CoarseGrainedSchedulerBackend, executor: String): Unit = {
    val reason = "its disk goes on damaging scratch files"
    log.warn(s"Executor $executor gets no more work, since $reason. It will be replaced in $Memory")
    // The executor is not told, or it would leave at once.
    cluster.decommissionExecutors(
      Array(executor -> ExecutorDecommissionInfo(reason)),
      false,
      triggeredByExecutor = true)
    context.taskScheduler match {
      case scheduler: TaskSchedulerImpl =>
        val running = scheduler.synchronized(scheduler.taskIdToExecutorId.filter(_._2 == executor).keys.toList)
        running.foreach(scheduler.killTaskAttempt(_, interruptThread = true, reason))
      case _ =>
    }
    CompletableFuture
      .delayedExecutor(Memory.toSeconds, TimeUnit.SECONDS)
      .execute(() => if (!context.isStopped) context.killAndReplaceExecutor(executor))
  }
}

object FailingDisks {
  private val Memory = 10.minutes
  private val ThirdAttempt = 2
  private val log = LoggerFactory.getLogger(classOf[FailingDisks])

  /** Spark passes a failed fetch on only as text. These are its own words for damage, and those of [[CheckedShuffles]]. */
  private val DamagedOutput = "is corrupted|is damaged|ends before shuffle_".r

  @volatile private var current: Option[FailingDisks] = None

  private final case class Strike(time: Deadline, latestTask: Long)

  /** Reports damage to a file that was not written before that time. It does nothing unless the disks are watched. */
  def report(executor: String, writtenSince: Deadline): Unit =
    current.filterNot(_.context.isStopped).foreach(_.strike(executor)(writtenSince > _.time))

  private[hypercube] def watch(context: SparkContext): Unit = {
    current = Some(new FailingDisks(context))
    current.foreach(context.addSparkListener)
  }

  private[hypercube] def withdrawn(context: SparkContext): Set[String] =
    current.filter(_.context eq context).fold(Set.empty[String])(_.withdrawn)

  /** A failure with a suppressed one may have been passed on from another task. */
  private def showsOwnDamage(failure: Throwable): Boolean = {
    val causes = ExceptionUtils.getThrowableList(failure).asScala
    causes.forall(_.getSuppressed.isEmpty) &&
    causes.exists(cause => cause.isInstanceOf[DamagedBytesException] || cause.isInstanceOf[CorruptBlockException])
  }
}
