package org.apache.spark.sql.hypercube

import java.util.Properties

import org.apache.spark.{SparkEnv, TaskContext, TaskContextImpl}
import org.apache.spark.memory.TaskMemoryManager

/**
 * Lets one of our threads compute a partition of a scan, without a task. A lost layout must be built again while tasks
 * that wait for it may hold every slot.
 */
object DetachedTask {

  /** The number under which Spark's block manager lets a thread that is no task read a broadcast. */
  private val NoTask = -1024L

  def run[T](partition: Int)(work: TaskContext => T): T = {
    val env = SparkEnv.get
    val memory = new TaskMemoryManager(env.memoryManager, NoTask)
    val task = new TaskContextImpl(0, 0, partition, NoTask, 0, partition + 1, memory, new Properties, env.metricsSystem)
    TaskContext.setTaskContext(task)
    try work(task)
    finally
      try task.markTaskCompleted(None)
      finally TaskContext.unset()
  }
}
