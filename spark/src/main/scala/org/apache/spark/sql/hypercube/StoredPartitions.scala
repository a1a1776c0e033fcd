package org.apache.spark.sql.hypercube

import org.apache.spark.{InterruptibleIterator, SparkContext, SparkEnv, SparkException, TaskContext}
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.storage.{RDDBlockId, StorageLevel}

/** Blocks that a task stores for an RDD which is not cached, each under a name that no other task attempt uses. */
object StoredPartitions {

  /** Stores all the rows on this executor. Returns how many rows it fetched from Spark's shuffles meanwhile. */
  def put(block: RDDBlockId, task: TaskContext)(rows: => Iterator[InternalRow]): Long = {
    def fetchedRows = {
      task.taskMetrics().mergeShuffleReadMetrics()
      task.taskMetrics().shuffleReadMetrics.recordsRead
    }
    val before = fetchedRows
    if (!SparkEnv.get.blockManager.putIterator(block, rows, StorageLevel.MEMORY_AND_DISK)) {
      throw new SparkException(s"$block could not be stored")
    }
    fetchedRows - before
  }

  /** From any executor. None if the block is lost. */
  def get(block: RDDBlockId, task: TaskContext): Option[Iterator[InternalRow]] = SparkEnv.get.blockManager
    .get[InternalRow](block)
    .map(found => new InterruptibleIterator(task, found.data.asInstanceOf[Iterator[InternalRow]]))

  def removeAll(context: SparkContext, rdd: Int): Unit =
    if (!context.isStopped) context.unpersistRDD(rdd, blocking = false)

  /** Has the task's code see a local property until `work` is done. */
  def withProperty[T](task: TaskContext, name: String, value: String)(work: => T): T = {
    val properties = task.getLocalProperties
    val outer = Option(properties.put(name, value))
    try work
    finally outer.fold(properties.remove(name))(properties.put(name, _))
  }
}
