package org.apache.spark.scheduler.hypercube

import scala.collection.mutable.ArrayBuffer

import org.apache.spark.scheduler.{TaskScheduler, TaskSchedulerImpl, TaskSetManager}

/** Changes where Spark would like to run a task. */
private[spark] object TaskPlacement {

  /** The set that a running task belongs to, if that may start more. Spark's pools list only those with a task waiting. */
  def setOf(scheduler: TaskScheduler, task: Long): Option[TaskSetManager] = scheduler match {
    case tasks: TaskSchedulerImpl => Option(tasks.taskIdToTaskSetManager.get(task)).filterNot(_.isZombie)
  }

  def runsATaskWith(scheduler: TaskScheduler, property: String, value: String): Boolean = scheduler match {
    case all: TaskSchedulerImpl =>
      all.taskIdToTaskSetManager.values.stream
        .anyMatch(tasks => Option(tasks.taskSet.properties).exists(_.getProperty(property) == value))
  }

  /** How often the task has been tried before. The caller holds the scheduler's lock. */
  def attemptOf(tasks: TaskSetManager, task: Long): Int = tasks.taskInfos.get(task).fold(0)(_.attemptNumber)

  /** How many attempts the set has started. The caller holds the scheduler's lock. */
  def started(tasks: TaskSetManager): Int = tasks.taskInfos.size

  /** Whether the set has heard of the task's end, which is a little later than the scheduler does. */
  def hasEnded(scheduler: TaskScheduler, tasks: TaskSetManager, task: Long): Boolean =
    scheduler.synchronized(tasks.taskInfos.get(task).forall(_.finished))

  /**
   * Makes these executors as good for the next attempt at an ended task as the one that has its input. Spark would
   * otherwise offer it to that one for ever. The caller holds the scheduler's lock.
   */
  def alsoPrefer(tasks: TaskSetManager, ended: Long, executors: Set[String]): Unit =
    for (info <- tasks.taskInfos.get(ended) if tasks.tasks(info.index).preferredLocations.nonEmpty) {
      for (executor <- executors) {
        val pending = tasks.pendingTasks.forExecutor.getOrElseUpdate(executor, new ArrayBuffer)
        if (!pending.contains(info.index)) pending += info.index
      }
      tasks.recomputeLocality()
    }
}
