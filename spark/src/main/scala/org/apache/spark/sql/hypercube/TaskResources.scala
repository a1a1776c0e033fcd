package org.apache.spark.sql.hypercube

import hypercube.core.shuffle.MemoryBudget
import hypercube.core.vector.OperatorContext
import org.apache.spark.memory.{MemoryConsumer, MemoryMode}
import org.apache.spark.{SparkEnv, TaskContext}

/** Gives vector operators the memory, the scratch files and the cancellation of the task that runs them. */
object TaskResources {

  /**
   * Spark cannot make our operators spill for its own, so they must leave those room. Stored data may hold half of the
   * pool, and a third of a core's share is well within the other half.
   */
  private val PartsOfAShare = 3

  def of(task: TaskContext, mostBytes: Option[Long]): OperatorContext = {
    val env = SparkEnv.get
    val cores = env.conf.getInt("spark.executor.cores", Runtime.getRuntime.availableProcessors)
    lazy val storage = new ExecutorStorage(env)
    val memory =
      new ExecutionMemory(task).capped(mostBytes.getOrElse(ExecutorStorage.poolBytes(env) / cores / PartsOfAShare))
    new OperatorContext(memory, () => storage.scratchFile(), () => SparkSchedulerState.stopIfKilled(task))
  }

  /** For what several tasks share. A reservation may evict cached blocks. */
  def storageMemory(env: SparkEnv): MemoryBudget = new MemoryBudget {
    private val storage = new ExecutorStorage(env)

    override def tryReserve(bytes: Long): Boolean = storage.tryReserve(bytes)

    override def release(bytes: Long): Unit = storage.release(bytes)
  }

  private final class ExecutionMemory(task: TaskContext)
      extends MemoryConsumer(task.taskMemoryManager(), MemoryMode.ON_HEAP)
      with MemoryBudget {
    override def tryReserve(bytes: Long): Boolean = {
      val granted = acquireMemory(bytes)
      if (granted < bytes) freeMemory(granted)
      granted == bytes
    }

    override def release(bytes: Long): Unit = freeMemory(bytes)

    override def spill(bytes: Long, trigger: MemoryConsumer): Long = 0
  }
}
