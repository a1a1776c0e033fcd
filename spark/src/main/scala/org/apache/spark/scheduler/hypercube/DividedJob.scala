package org.apache.spark.scheduler.hypercube

import java.nio.ByteBuffer

import scala.concurrent.ExecutionContext.parasitic

import org.apache.spark.{SparkContext, SparkDriverExecutionException, SparkException, TaskContext}
import org.apache.spark.errors.SparkCoreErrors
import org.apache.spark.rdd.RDD
import org.apache.spark.scheduler.{
  DAGSchedulerEvent,
  JobCancelled,
  JobListener,
  JobSubmitted,
  JobWaiter,
  TaskSchedulerImpl
}
import org.apache.spark.sql.hypercube.LaneTask
import org.apache.spark.util.{AccumulatorContext, AccumulatorV2}

/**
 * A job with results that Spark's scheduler does not get whole. Each result is either given to [[accept]] or left to
 * Spark, and the caller sees to it that none is both. A result's number is its place in [[partitions]].
 *
 * @param post sends an event straight to Spark's scheduler
 */
final class DividedJob private[hypercube] (
    context: SparkContext,
    event: JobSubmitted,
    waiter: JobWaiter[_],
    post: DAGSchedulerEvent => Unit) {

  /** Spark's jobs for the results that were left to it. */
  @volatile private var parts: Vector[Int] = Vector.empty

  @volatile private var runsElsewhere: Option[() => Boolean] = None

  def rdd: RDD[_] = event.finalRDD

  def function: (TaskContext, Iterator[_]) => Any = event.func

  def partitions: IndexedSeq[Int] = event.partitions.toIndexedSeq

  /** @param isBusy whether any thread outside Spark's tasks may still work for the job */
  def begin(isBusy: () => Boolean): Unit = {
    runsElsewhere = Some(isBusy)
    waiter.completionFuture.failed.foreach { failure =>
      synchronized(parts).foreach(part => post(JobCancelled(part, Some(failure.getMessage))))
    }(parasitic)
  }

  /** Takes so many ids from those of Spark's tasks, and gives the first. */
  def takeTaskIds(count: Int): Long = context.taskScheduler.asInstanceOf[TaskSchedulerImpl].nextTaskId.getAndAdd(count)

  def accept(result: Int, outcome: LaneTask.Outcome): Unit = if (!waiter.jobFinished) {
    for (update <- outcome.accumulators; total <- AccumulatorContext.get(update.id)) total.synchronized {
      total.asInstanceOf[AccumulatorV2[Any, Any]].merge(update.asInstanceOf[AccumulatorV2[Any, Any]])
    }
    val value = context.env.serializer.newInstance().deserialize[Any](ByteBuffer.wrap(outcome.value))
    try waiter.taskSucceeded(result, value)
    catch { case failure: Exception => fail(new SparkDriverExecutionException(failure)) }
  }

  /** Has Spark's tasks compute these results. If they fail, so does the job, with their error. */
  def leaveToSpark(results: Seq[Int]): Unit = synchronized {
    if (results.nonEmpty && !waiter.jobFinished) {
      val (id, places) = (context.dagScheduler.nextJobId.getAndIncrement(), results.toArray)
      val listener = new JobListener {
        override def taskSucceeded(index: Int, value: Any): Unit =
          if (!waiter.jobFinished) waiter.taskSucceeded(places(index), value)

        override def jobFailed(failure: Exception): Unit = fail(failure)
      }
      parts :+= id
      post(event.copy(jobId = id, partitions = places.map(event.partitions), listener = listener))
    }
  }

  def fail(failure: Exception): Unit = if (!waiter.jobFinished) waiter.jobFailed(failure)

  /** In Spark's own words. */
  def failIfSparkHasStopped(): Unit =
    if (context.isStopped) fail(new SparkException(s"Job ${event.jobId} cancelled because SparkContext was shut down"))

  private[hypercube] def cancel(reason: String): Unit =
    if (runsElsewhere.isDefined) fail(SparkCoreErrors.sparkJobCancelled(event.jobId, reason, null))

  private[hypercube] def hasPart(job: Int): Boolean = parts.contains(job)

  private[hypercube] def isBusy: Boolean = runsElsewhere.exists(_())
}
