package org.apache.spark.sql.hypercube

import java.util.concurrent.atomic.AtomicLong

import scala.concurrent.Future
import scala.concurrent.duration._

import org.apache.spark.SparkContext
import org.apache.spark.rpc.RpcTimeout
import org.apache.spark.scheduler._
import org.apache.spark.scheduler.cluster.CoarseGrainedClusterMessages.IsExecutorAlive
import org.apache.spark.scheduler.cluster.CoarseGrainedSchedulerBackend

/**
 * Harmless requests to the threads by which Spark schedules. Each returns when its thread has answered or has been seen
 * to do other work, since a request may stand in a long queue. It waits for as long as neither happens.
 */
final class SchedulerProbes(context: SparkContext) {
  import SchedulerProbes._

  private val eventsHeard = new AtomicLong

  context.addSparkListener(new SparkListener {
    override def onTaskEnd(event: SparkListenerTaskEnd): Unit = eventsHeard.incrementAndGet()
    override def onOtherEvent(event: SparkListenerEvent): Unit = eventsHeard.incrementAndGet()
  })

  def tasksLaunched: Long = tasksLaunchedBy(context)

  /** No job has the tag. */
  def dagScheduler(): Unit = awaitAnswerOrLaunch(context.cancelJobsWithTagWithFuture(Name, Name))

  def taskScheduler(): Unit = {
    context.taskScheduler.synchronized(())
    context.schedulerBackend match {
      case cluster: CoarseGrainedSchedulerBackend =>
        awaitAnswerOrLaunch(cluster.driverEndpoint.ask[Boolean](IsExecutorAlive(Name), new RpcTimeout(24.hours, Name)))
      case _ =>
    }
  }

  /** A full queue drops events, so the ping is repeated. */
  def listenerBus(): Unit = {
    val before = eventsHeard.get
    while (eventsHeard.get == before) {
      context.listenerBus.post(Ping)
      Thread.sleep(PollMillis)
    }
  }

  private def awaitAnswerOrLaunch(answer: Future[_]): Unit = {
    val before = tasksLaunched
    while (!answer.isCompleted && tasksLaunched == before) Thread.sleep(PollMillis)
  }
}

object SchedulerProbes {
  private val Name = "hypercube-probe"
  private val PollMillis = 100L

  def tasksLaunchedBy(context: SparkContext): Long = context.taskScheduler match {
    case scheduler: TaskSchedulerImpl => scheduler.nextTaskId.get
  }

  private case object Ping extends SparkListenerEvent {
    override protected[spark] def logEvent: Boolean = false
  }
}
