package org.apache.spark.sql.hypercube

import org.apache.spark.{SparkContext, TaskContext}
import org.apache.spark.executor.CommitDeniedException
import org.apache.spark.rdd.RDD
import org.apache.spark.scheduler.{ExecutorCacheTaskLocation, TaskSchedulerImpl}
import org.apache.spark.scheduler.cluster.CoarseGrainedSchedulerBackend

/** What Spark's scheduler knows at this moment. Listeners hear it later, and may miss it. */
final class Scheduler(context: SparkContext) {
  def executors: Set[String] = context.schedulerBackend match {
    case cluster: CoarseGrainedSchedulerBackend => cluster.getExecutorIds().toSet
    case _ => Set(SparkContext.DRIVER_IDENTIFIER)
  }

  def slots: Int = math.max(1, context.maxNumConcurrentTasks(context.resourceProfileManager.defaultResourceProfile))

  def ended(tasks: Iterable[Long]): Set[Long] = context.taskScheduler match {
    case scheduler: TaskSchedulerImpl =>
      scheduler.synchronized(tasks.filterNot(scheduler.taskIdToExecutorId.contains).toSet)
  }

  /** Each executor's host, and the preferred location that names the executor. */
  def locations: Map[String, (String, String)] = {
    val alive = executors
    context.env.blockManager.master.getMemoryStatus.keys.collect {
      case id if alive(id.executorId) =>
        id.executorId -> (id.host, ExecutorCacheTaskLocation(id.host, id.executorId).toString)
    }.toMap
  }

  def preferredHosts(rdd: RDD[_], partition: Int): Seq[String] = context.getPreferredLocs(rdd, partition).map(_.host)

  def newShuffleId(): Int = context.newShuffleId()
}

object Scheduler {

  /** Ends a task so that Spark runs it again, and does not count a failure. */
  def decline(task: TaskContext): Nothing =
    throw new CommitDeniedException("The work is on another executor", task.stageId(), task.partitionId(), 0)

  def stopIfKilled(task: TaskContext): Unit = task.killTaskIfInterrupted()
}
