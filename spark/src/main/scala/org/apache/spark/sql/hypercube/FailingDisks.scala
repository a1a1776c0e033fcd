package org.apache.spark.sql.hypercube

import scala.collection.mutable
import scala.concurrent.duration._
import scala.jdk.CollectionConverters._

import hypercube.core.tile.CorruptBlockException
import org.apache.commons.lang3.exception.ExceptionUtils
import org.apache.spark.{ExceptionFailure, FetchFailed, SparkContext}
import org.apache.spark.scheduler._

/**
 * Gives no more work to an executor whose disk goes on damaging files: one on which damage is found a second time, in a
 * file that was written after the first. It becomes one of the [[WithdrawnExecutors]].
 */
final class FailingDisks private (private val context: SparkContext) extends SparkListener {
  import FailingDisks._

  private val strikes = mutable.Map.empty[String, Strike]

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

  private def strike(executor: String)(isWrittenAfter: Strike => Boolean): Unit = {
    val isRepeat = synchronized {
      strikes.filterInPlace((_, first) => (first.time + WithdrawnExecutors.LongestStay).hasTimeLeft())
      val earlier = strikes.get(executor)
      strikes.getOrElseUpdate(executor, Strike(Deadline.now, latestTask))
      earlier.exists(isWrittenAfter)
    }
    if (isRepeat) WithdrawnExecutors.add(context, executor, "its disk goes on damaging scratch files")
  }
}

object FailingDisks {
  private val ThirdAttempt = 2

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

  /** A failure with a suppressed one may have been passed on from another task. */
  private def showsOwnDamage(failure: Throwable): Boolean = {
    val causes = ExceptionUtils.getThrowableList(failure).asScala
    causes.forall(_.getSuppressed.isEmpty) &&
    causes.exists(cause => cause.isInstanceOf[DamagedBytesException] || cause.isInstanceOf[CorruptBlockException])
  }
}
