package org.apache.spark.sql.hypercube

import java.util.Properties

import org.apache.spark.{SparkEnv, TaskContext, TaskContextImpl}
import org.apache.spark.memory.TaskMemoryManager

/**
 * Lets one of our threads do a task's work without a slot. A lost layout must be built again while tasks that wait for
 * it may hold every slot, and a remote attempt joins for a task whose slot is on another executor.
 *
 * Private in Spark: making and killing a task's context. Expressions and scans read their settings from one.
 */
final class DetachedTask(partition: Int, properties: Properties) {
  import DetachedTask.NoTask

  private val env = SparkEnv.get
  private val memory = new TaskMemoryManager(env.memoryManager, NoTask)
  private val task =
    new TaskContextImpl(0, 0, partition, NoTask, 0, partition + 1, memory, properties, env.metricsSystem)

  def run[T](work: TaskContext => T): T = {
    TaskContext.setTaskContext(task)
    try work(task)
    finally
      try task.markTaskCompleted(None)
      finally TaskContext.unset()
  }

  /** Sets the flag that the work looks at, and interrupts nothing. */
  def kill(): Unit = task.markInterrupted("Its work is no longer wanted")
}

object DetachedTask {

  /** The number under which Spark's block manager lets a thread that is no task read a broadcast. */
  private val NoTask = -1024L

  def run[T](partition: Int)(work: TaskContext => T): T = new DetachedTask(partition, new Properties).run(work)

  def propertiesOf(task: TaskContext): Properties = task.getLocalProperties
}
