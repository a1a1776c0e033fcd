package hypercube.spark.query

import java.util.Properties
import java.util.concurrent.ConcurrentHashMap

import scala.collection.mutable

import hypercube.core.error.{CodedException, ErrorCode}
import hypercube.spark.ledger.{FetchReason, ShuffleReads, Work}
import hypercube.spark.runtime.wide.LaneFetches
import org.apache.spark.{
  ExceptionFailure,
  ExecutorLostFailure,
  Resubmitted,
  SparkContext,
  SparkThrowable,
  Success,
  TaskEndReason
}
import org.apache.spark.scheduler._
import org.apache.spark.scheduler.hypercube.DividedJob
import org.apache.spark.sql.hypercube.{ShuffleFiles, SparkSchedulerState}

/**
 * Charges a query for what Spark's tasks fetch from its shuffles again, after a failure or a loss, and stops the query when
 * that would pass 1.5 times its estimate. The first fetch of each shuffle has been charged by [[CountOtherRows]].
 *
 * Spark tells of a task when it has been launched, so the one that is refused may have begun to fetch. What a lane has fetched
 * is granted again before Spark gets its partition.
 *
 * @param watchOf finds the query that a stage with these properties runs for
 */
private[query] final class RepeatedFetches(context: SparkContext, watchOf: Properties => Option[QueryStats])
    extends SparkListener {
  import RepeatedFetches.{mistakeIn, Exhausted, Stage}

  /** The tasks of a failed attempt go on, so a stage is kept until its job ends. */
  private val stages = mutable.Map.empty[Int, Stage]
  private val stagesOfJob = mutable.Map.empty[Int, Seq[Int]]

  /** The shuffle that each stage of those jobs writes. */
  private val shuffles = mutable.Map.empty[Int, Int]

  override def onJobStart(job: SparkListenerJobStart): Unit = {
    stagesOfJob(job.jobId) = job.stageIds
    shuffles ++= job.stageInfos.flatMap(info => ShuffleFiles.writtenBy(info).map(info.stageId -> _))
  }

  override def onJobEnd(job: SparkListenerJobEnd): Unit = for (own <- stagesOfJob.remove(job.jobId)) {
    val ended = own.filterNot(id => stagesOfJob.values.exists(_.contains(id)))
    stages --= ended
    shuffles --= ended
  }

  override def onStageSubmitted(submitted: SparkListenerStageSubmitted): Unit =
    for (properties <- Option(submitted.properties); watch <- watchOf(properties)) {
      val info = submitted.stageInfo
      // A later job that needs a lost shuffle makes a new stage for it.
      val divided = DividedJob.workOf(properties).filter(_ => ShuffleFiles.writtenBy(info).isEmpty)
      val work = divided.getOrElse(ShuffleFiles.writtenBy(info).toLeft(info.stageId))
      val partitions = divided.fold(info.numTasks)(_ => info.rddInfos.head.numPartitions)
      val rows = info.parentIds.flatMap(shuffles.get).map(watch.shuffleReads.rowsOf).sum
      // A later attempt at the stage has only the tasks that are missing.
      if (!stages.get(info.stageId).exists(_.watch eq watch)) {
        stages(info.stageId) = Stage(watch, work, rows / partitions.max(1))
      }
    }

  override def onTaskStart(task: SparkListenerTaskStart): Unit = for {
    stage <- stages.get(task.stageId)
    ahead = stage.watch.shuffleReads.takeGrant(stage.work, task.taskInfo.partitionId)
    rows = stage.watch.shuffleReads.ofAnotherAttempt(stage.work, task.taskInfo.partitionId, stage.meanRows).max(ahead)
    if rows > 0
  } {
    val (work, partitions) = (Work.ShuffleReader(stage.work), Seq(task.taskInfo.partitionId))
    if (rows == ahead || stage.watch.ledger.grant(work, partitions, rows - ahead, FetchReason.Recovery))
      stage.granted(task.taskInfo.taskId) = rows
    else if (stage.mistake.nonEmpty) stage.mistake.foreach(new SparkSchedulerState(context).failStage(task.stageId, _))
    else {
      val reason = s"[${ErrorCode.SLACK_EXHAUSTED}] $Exhausted"
      for ((job, own) <- stagesOfJob if own.contains(task.stageId)) context.cancelJob(job, reason)
    }
  }

  override def onTaskEnd(task: SparkListenerTaskEnd): Unit =
    for (stage <- stages.get(task.stageId) if task.reason != Resubmitted) {
      stage.mistake = stage.mistake.orElse(mistakeIn(task.reason))
      val metrics = Option(task.taskMetrics).map(_.shuffleReadMetrics)
      val attempt =
        ShuffleReads.Attempt(metrics.fold(0L)(_.recordsRead), isKnown = !task.reason.isInstanceOf[ExecutorLostFailure])
      val repeated = stage.watch.shuffleReads.add(stage.work, task.taskInfo.partitionId, attempt)
      stage.watch.ledger.fetchedAgain(repeated - stage.granted.remove(task.taskInfo.taskId).getOrElse(0L))
      if (task.reason != Success) stage.watch.listener.sent(0, metrics.fold(0L)(_.remoteBytesRead))
    }
}

private[query] object RepeatedFetches {
  private val Exhausted: String =
    "Fetching the rows of one of Spark's shuffles once more would pass 1.5 times the query's estimate. Run it again."

  /** The lanes of one wide job. They make each partition's first attempt at its work. */
  final class OfLanes(watch: QueryStats, work: Either[Int, Int]) extends LaneFetches {
    private val counted: java.util.Set[Int] = ConcurrentHashMap.newKeySet[Int]()

    override def ended(partition: Int, rows: Option[Long]): Unit = if (counted.add(partition)) {
      watch.ledger.fetchedAgain(
        watch.shuffleReads.add(work, partition, ShuffleReads.Attempt(rows.getOrElse(0L), rows.isDefined)))
    }

    override def grantAgain(partitions: Seq[Int]): Unit = {
      val repeated = partitions.map(own => own -> watch.shuffleReads.ofAnotherAttempt(work, own, 0)).filter(_._2 > 0)
      val (again, rows) = repeated.unzip
      if (again.nonEmpty && !watch.ledger.grant(Work.ShuffleReader(work), again, rows.sum, FetchReason.Recovery))
        throw new CodedException(ErrorCode.SLACK_EXHAUSTED, Exhausted)
      for ((partition, own) <- repeated) watch.shuffleReads.grantAhead(work, partition, own)
    }
  }

  /** SQL's classes of errors in cardinalities, in data and in constraints, and that of `raise_error`. */
  private val MistakenStates: Set[String] = Set("21", "22", "23", "P0")

  private def mistakeIn(end: TaskEndReason): Option[Throwable] =
    Some(end).collect { case failure: ExceptionFailure => failure.exception }.flatten.filter {
      case ours: CodedException => ours.code == ErrorCode.BAD_SQL
      case sparks: SparkThrowable => Option(sparks.getSqlState).exists(state => MistakenStates(state.take(2)))
      case _ => false
    }

  /**
   * @param work the shuffle that it writes, or else its own number
   * @param meanRows what one of its tasks reads from shuffles
   */
  private final case class Stage(watch: QueryStats, work: Either[Int, Int], meanRows: Long) {

    /** By running task, the rows that it may fetch again. */
    val granted: mutable.Map[Long, Long] = mutable.Map.empty

    /** An error of the query's own that a task has met. Another run would meet it again. */
    var mistake: Option[Throwable] = None
  }
}
