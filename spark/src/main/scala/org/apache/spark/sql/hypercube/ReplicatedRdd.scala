package org.apache.spark.sql.hypercube

import scala.concurrent.duration._
import scala.reflect.ClassTag

import org.apache.spark.{InterruptibleIterator, Partition, SparkContext, SparkEnv, SparkException, TaskContext}
import org.apache.spark.rdd.RDD
import org.apache.spark.scheduler.ExecutorCacheTaskLocation
import org.apache.spark.storage.{BlockManager, RDDBlockId, StorageLevel}

/**
 * Rows that might differ if they were computed again. Two executors store each partition, so that either may be lost.
 *
 * Spark's own cache would not do. If it runs a task twice, it keeps both outputs under one name, and readers may get
 * either. Here each attempt stores under a name of its own, and only the one that Spark accepts is ever read.
 */
final class ReplicatedRdd[T: ClassTag] private (owner: SparkContext) extends RDD[T](owner, Nil) {
  @transient private var stored: Array[ReplicatedRdd.Stored] = _

  /** How many rows were sent to a second executor. */
  def copiedRows: Long = if (context.isLocal) 0 else stored.map(_.rows).sum

  override protected def getPartitions: Array[Partition] = stored.toArray

  override protected def getPreferredLocations(partition: Partition): Seq[String] =
    Seq(stored(partition.index).location)

  override def compute(partition: Partition, task: TaskContext): Iterator[T] = {
    val block = SparkEnv.get.blockManager.get[T](partition.asInstanceOf[ReplicatedRdd.Stored].block).getOrElse {
      throw new SparkException(
        "Every copy was lost of rows that this query cannot compute again, such as those of a LIMIT. Run it again.")
    }
    new InterruptibleIterator(task, block.data.asInstanceOf[Iterator[T]])
  }
}

object ReplicatedRdd {
  private val MostFailedPeers = 3
  private val LongestRetrying = 10.seconds
  private val RetryMillis = 200L

  private final case class Stored(index: Int, block: RDDBlockId, location: String, rows: Long) extends Partition

  /**
   * Computes the batches of rows now.
   *
   * @param own is given the way to delete them. Otherwise they stay for as long as anybody has the result
   */
  def of[T: ClassTag](batches: RDD[T], own: Runnable => Unit)(rowsIn: T => Int): ReplicatedRdd[T] = {
    val context = batches.context
    val replicated = new ReplicatedRdd[T](context)
    context.cleaner.foreach(_.registerRDDForCleanup(replicated))
    val id = replicated.id
    own(() => if (!context.isStopped) context.unpersistRDD(id, blocking = false))
    replicated.stored = context.runJob(batches, store(id, !context.isLocal, rowsIn) _)
    replicated
  }

  private def store[T: ClassTag](rdd: Int, twice: Boolean, rowsIn: T => Int)(
      task: TaskContext,
      batches: Iterator[T]) = {
    val blocks = SparkEnv.get.blockManager
    val block = RDDBlockId(rdd, task.taskAttemptId().toInt & Int.MaxValue)
    var rows = 0L
    if (!blocks.putIterator(block, batches.tapEach(rows += rowsIn(_)), StorageLevel.MEMORY_AND_DISK)) {
      throw new SparkException(s"$block could not be stored")
    }
    if (twice) copyToPeer(blocks, block)
    val here = blocks.blockManagerId
    Stored(task.partitionId(), block, ExecutorCacheTaskLocation(here.host, here.executorId).toString, rows)
  }

  /**
   * A storage level of two copies would choose among the peers of up to a minute ago. There may have been none then, or
   * their ports may now belong to another gateway's executors. This asks the driver for them afresh. A peer may be
   * just coming or going, so a copy that fails is tried again for a while.
   */
  private def copyToPeer(blocks: BlockManager, block: RDDBlockId): Unit = {
    val giveUp = LongestRetrying.fromNow
    def isCopied = blocks.replicateBlock(block, Set.empty, maxReplicas = 2, Some(MostFailedPeers))
    def hasPeers = blocks.master.getPeers(blocks.blockManagerId).nonEmpty
    while (!isCopied && hasPeers && giveUp.hasTimeLeft()) Thread.sleep(RetryMillis)
  }
}
