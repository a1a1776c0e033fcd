package org.apache.spark.scheduler.hypercube

import java.nio.ByteBuffer
import java.util.Properties

import scala.concurrent.ExecutionContext.parasitic

import org.apache.spark.{
  MapOutputTrackerMaster,
  SparkContext,
  SparkDriverExecutionException,
  SparkException,
  TaskContext
}
import org.apache.spark.errors.SparkCoreErrors
import org.apache.spark.rdd.RDD
import org.apache.spark.scheduler.{
  DAGSchedulerEvent,
  JobCancelled,
  JobListener,
  JobSubmitted,
  JobWaiter,
  MapStageSubmitted,
  MapStatus,
  TaskSchedulerImpl
}
import org.apache.spark.sql.hypercube.LaneTask
import org.apache.spark.util.{AccumulatorContext, AccumulatorV2}

/**
 * A job with results that Spark's scheduler does not get whole. Each result is either given to [[accept]] or left to
 * Spark, and the caller sees to it that none is both. A result's number is its place in [[partitions]].
 *
 * A map stage is such a job too, whose results are its [[MapOutputs]].
 *
 * @param post sends an event straight to Spark's scheduler
 * @param deliver hands a result to whoever waits for the job
 * @param shuffle the one that it writes
 */
final class DividedJob private (
    context: SparkContext,
    event: JobSubmitted,
    waiter: JobWaiter[_],
    post: DAGSchedulerEvent => Unit,
    deliver: (Int, Any) => Unit,
    val shuffle: Option[Int]) {

  /** Spark's jobs for the results that were left to it. */
  @volatile private var parts: Vector[Int] = Vector.empty

  @volatile private var runsElsewhere: Option[() => Boolean] = None

  def rdd: RDD[_] = event.finalRDD

  def function: (TaskContext, Iterator[_]) => Any = event.func

  def partitions: IndexedSeq[Int] = event.partitions.toIndexedSeq

  /** Names the work alike in lanes and in every stage of Spark's: by its shuffle, or else by a number that no stage has. */
  def work: Either[Int, Int] = shuffle.toLeft(-1 - event.jobId)

  /** For its lanes and its parts, from the launch on. An executor drops what it knows of map outputs when it sees a later epoch. */
  lazy val properties: Properties = {
    val own = Option(event.properties).fold(new Properties)(_.clone().asInstanceOf[Properties])
    val epoch = context.env.mapOutputTracker.asInstanceOf[MapOutputTrackerMaster].getEpoch
    own.setProperty(LaneTask.EpochProperty, epoch.toString)
    own.setProperty(work.fold(_ => DividedJob.ShuffleProperty, _ => DividedJob.JobProperty), work.merge.toString)
    own
  }

  /** @param isBusy whether any thread outside Spark's tasks may still work for the job */
  def begin(isBusy: () => Boolean): Unit = {
    runsElsewhere = Some(isBusy)
    waiter.completionFuture.failed.foreach { failure =>
      synchronized(parts).foreach(part => post(JobCancelled(part, Some(failure.getMessage))))
    }(parasitic)
  }

  def hasBegun: Boolean = runsElsewhere.isDefined

  /** Takes so many ids from those of Spark's tasks, and gives the first. */
  def takeTaskIds(count: Int): Long = context.taskScheduler.asInstanceOf[TaskSchedulerImpl].nextTaskId.getAndAdd(count)

  /** For what lanes have added to accumulators. It must come before their results, which may end the job. */
  def accumulate(updates: Seq[AccumulatorV2[_, _]]): Unit = if (!waiter.jobFinished) {
    for (update <- updates; total <- AccumulatorContext.get(update.id)) total.synchronized {
      total.asInstanceOf[AccumulatorV2[Any, Any]].merge(update.asInstanceOf[AccumulatorV2[Any, Any]])
    }
  }

  def accept(result: Int, value: Array[Byte]): Unit =
    if (!waiter.jobFinished)
      succeed(result, context.env.serializer.newInstance().deserialize[Any](ByteBuffer.wrap(value)))

  private def succeed(result: Int, value: Any): Unit = if (!waiter.jobFinished) {
    try deliver(result, value)
    catch { case failure: Exception => fail(new SparkDriverExecutionException(failure)) }
  }

  /** Has Spark's tasks compute these results. If they fail, so does the job, with their error. */
  def leaveToSpark(results: Seq[Int]): Unit = synchronized {
    if (results.nonEmpty && !waiter.jobFinished) {
      val (id, places) = (context.dagScheduler.nextJobId.getAndIncrement(), results.toArray)
      val listener = new JobListener {
        override def taskSucceeded(index: Int, value: Any): Unit = succeed(places(index), value)

        override def jobFailed(failure: Exception): Unit = fail(failure)
      }
      parts :+= id
      post(
        event.copy(jobId = id, partitions = places.map(event.partitions), listener = listener, properties = properties))
    }
  }

  def fail(failure: Exception): Unit = if (!waiter.jobFinished) waiter.jobFailed(failure)

  /** In Spark's own words. */
  def failIfSparkHasStopped(): Unit =
    if (context.isStopped) fail(new SparkException(s"Job ${event.jobId} cancelled because SparkContext was shut down"))

  private[hypercube] def cancel(reason: String): Unit =
    if (hasBegun) fail(SparkCoreErrors.sparkJobCancelled(event.jobId, reason, null))

  private[hypercube] def hasPart(job: Int): Boolean = parts.contains(job)

  private[hypercube] def isBusy: Boolean = runsElsewhere.exists(_())
}

object DividedJob {
  private val ShuffleProperty: String = "hypercube.dividedShuffle"
  private val JobProperty: String = "hypercube.dividedJob"

  /** The [[DividedJob.work]] that a result stage with these properties does a part of. */
  def workOf(properties: Properties): Option[Either[Int, Int]] = {
    def number(name: String): Option[Int] = Option(properties.getProperty(name)).map(_.toInt)
    number(ShuffleProperty).map(Left(_)).orElse(number(JobProperty).map(Right(_)))
  }

  private[hypercube] def of(
      context: SparkContext,
      job: JobSubmitted,
      waiter: JobWaiter[_],
      post: DAGSchedulerEvent => Unit): DividedJob =
    new DividedJob(context, job, waiter, post, waiter.taskSucceeded, None)

  private[hypercube] def ofMapStage(
      context: SparkContext,
      stage: MapStageSubmitted,
      waiter: JobWaiter[_],
      post: DAGSchedulerEvent => Unit): Option[DividedJob] = Option.when(MapOutputs.canBeGathered(stage.dependency)) {
    val rdd: RDD[_] = stage.dependency.rdd
    val outputs = new MapOutputs(stage.dependency)
    val (writer, all) = (new MapOutputs.Writer(stage.dependency), Array.range(0, rdd.getNumPartitions))
    val job = JobSubmitted(stage.jobId, rdd, writer, all, stage.callSite, waiter, stage.artifactSet, stage.properties)
    def deliver(partition: Int, status: Any): Unit =
      outputs.add(partition, status.asInstanceOf[MapStatus]).foreach(waiter.taskSucceeded(0, _))
    new DividedJob(context, job, waiter, post, deliver, Some(stage.dependency.shuffleId))
  }
}
