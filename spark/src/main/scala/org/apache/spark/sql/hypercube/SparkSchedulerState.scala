package org.apache.spark.sql.hypercube

import java.util.Properties

import org.apache.commons.lang3.reflect.FieldUtils
import org.apache.spark.{SparkContext, TaskContext}
import org.apache.spark.rdd.RDD
import org.apache.spark.scheduler._
import org.apache.spark.scheduler.cluster.{CoarseGrainedSchedulerBackend, ExecutorInfo}
import org.apache.spark.scheduler.local.LocalSchedulerBackend
import org.apache.spark.util.Utils

/**
 * What Spark's scheduler knows at this moment. Listeners hear it later, and may miss it.
 *
 * Private in Spark: the task scheduler and its backend. The public status tracker is fed by a listener.
 */
final class SparkSchedulerState(context: SparkContext) {
  def executors: Set[String] = context.schedulerBackend match {
    case cluster: CoarseGrainedSchedulerBackend => cluster.getExecutorIds().toSet
    case _ => Set(SparkContext.DRIVER_IDENTIFIER)
  }

  /** No method gives an executor's host and cores, so they are read from the backend's own table, under its lock. */
  def registeredExecutors: Map[String, ExecutorInfo] = context.schedulerBackend match {
    case cluster: CoarseGrainedSchedulerBackend =>
      val table = SparkSchedulerState.ExecutorTable.get(cluster).asInstanceOf[collection.Map[String, ExecutorInfo]]
      cluster.synchronized(table.toMap)
    case local: LocalSchedulerBackend =>
      val host = context.env.blockManager.blockManagerId.host
      Map(SparkContext.DRIVER_IDENTIFIER -> new ExecutorInfo(host, local.totalCores, Map.empty))
  }

  def slots: Int = math.max(1, context.maxNumConcurrentTasks(context.resourceProfileManager.defaultResourceProfile))

  def runningTasks: Int = context.taskScheduler match {
    case scheduler: TaskSchedulerImpl => scheduler.synchronized(scheduler.taskIdToExecutorId.size)
  }

  /** Takes no lock. */
  def isRunning(task: Long): Boolean = runningTaskSets.containsKey(task)

  /** A job that has ended may still have tasks that were killed. Spark gives a task set its job's number as its priority. */
  def hasRunningTasks(job: Int): Boolean = runningTaskSets.values.stream.anyMatch(_.priority == job)

  private lazy val runningTaskSets: java.util.Map[Long, TaskSetManager] = context.taskScheduler match {
    case scheduler: TaskSchedulerImpl =>
      FieldUtils.readField(scheduler, "taskIdToTaskSetManager", true).asInstanceOf[java.util.Map[Long, TaskSetManager]]
    case _ => java.util.Map.of()
  }

  def ended(tasks: Iterable[Long]): Set[Long] = context.taskScheduler match {
    case scheduler: TaskSchedulerImpl =>
      scheduler.synchronized(tasks.filterNot(scheduler.taskIdToExecutorId.contains).toSet)
  }

  /** Each executor's host, and the preferred location that names the executor. */
  def locations: Map[String, (String, String)] = {
    val alive = executors
    context.env.blockManager.master.getMemoryStatus.keys.collect {
      case id if alive(id.executorId) =>
        id.executorId -> (id.host, locationOf(id.host, id.executorId))
    }.toMap
  }

  /** The preferred location that names an executor. */
  def locationOf(host: String, executor: String): String = ExecutorCacheTaskLocation(host, executor).toString

  def preferredHosts(rdd: RDD[_], partition: Int): Seq[String] = context.getPreferredLocs(rdd, partition).map(_.host)

  def newShuffleId(): Int = context.newShuffleId()

  /** Deletes a shuffle's files and forgets its map outputs, so that a job which needs them computes them again. */
  def removeShuffle(id: Int): Unit = if (!context.isStopped) context.shuffleDriverComponents.removeShuffle(id, true)

  /** A copy of this thread's. */
  def localProperties: Properties = Utils.cloneProperties(context.getLocalProperties)

  /** Puts the listener on a queue that only the engine's listeners share, so that no slow one of another's delays it. */
  def listenApart(listener: SparkListener): Unit = context.listenerBus.addToQueue(listener, "hypercube")
}

object SparkSchedulerState {
  private lazy val ExecutorTable = {
    val field = classOf[CoarseGrainedSchedulerBackend].getDeclaredFields.find(_.getName.endsWith("executorDataMap")).get
    field.setAccessible(true)
    field
  }

  /** The shuffle that a stage writes. */
  def shuffleOf(stage: StageInfo): Option[Int] = stage.shuffleDepId

  /** Lets this thread evaluate expressions for the task, which read their settings from its context. */
  def actFor(task: TaskContext): Unit = TaskContext.setTaskContext(task)

  def stopIfKilled(task: TaskContext): Unit = task.killTaskIfInterrupted()
}
