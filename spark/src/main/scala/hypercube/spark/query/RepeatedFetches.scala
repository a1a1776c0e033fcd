package hypercube.spark.query

import java.util.Properties

import scala.collection.mutable

import hypercube.core.error.{CodedException, ErrorCode}
import hypercube.spark.ledger.{FetchReason, ShuffleReads, Work}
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
import org.apache.spark.sql.hypercube.{ShuffleFiles, SparkSchedulerState}

/**
 * Charges a query for what Spark's tasks fetch from its shuffles again, after a failure or a loss, and stops the query when
 * that would pass 1.5 times its estimate. The first fetch of each shuffle has been charged by [[CountOtherRows]].
 *
 * Spark tells of a task when it has been launched, so the one that is refused may have begun to fetch.
 *
 * @param watchOf finds the query that a stage with these properties runs for
 */
private[query] final class RepeatedFetches(context: SparkContext, watchOf: Properties => Option[QueryStats])
    extends SparkListener {
  import RepeatedFetches.{mistakeIn, Stage}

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
      val work = ShuffleFiles.writtenBy(info).toLeft(info.stageId)
      val rows = info.parentIds.flatMap(shuffles.get).map(watch.shuffleReads.rowsOf).sum
      // A later attempt at the stage has only the tasks that are missing.
      if (!stages.get(info.stageId).exists(_.watch eq watch)) {
        stages(info.stageId) = Stage(watch, work, rows / info.numTasks.max(1))
      }
    }

  override def onTaskStart(task: SparkListenerTaskStart): Unit = for {
    stage <- stages.get(task.stageId)
    rows = stage.watch.shuffleReads.ofAnotherAttempt(stage.work, task.taskInfo.partitionId, stage.meanRows)
    if rows > 0
  } {
    val (work, partitions) = (Work.ShuffleReader(stage.work), Seq(task.taskInfo.partitionId))
    if (stage.watch.ledger.grant(work, partitions, rows, FetchReason.Recovery))
      stage.granted(task.taskInfo.taskId) = rows
    else if (stage.mistake.nonEmpty) stage.mistake.foreach(new SparkSchedulerState(context).failStage(task.stageId, _))
    else {
      val reason =
        s"[${ErrorCode.SLACK_EXHAUSTED}] Fetching the rows of one of Spark's shuffles once more would " +
          "pass 1.5 times the query's estimate. Run it again."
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
