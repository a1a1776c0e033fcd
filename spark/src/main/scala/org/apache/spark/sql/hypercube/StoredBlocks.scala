package org.apache.spark.sql.hypercube

import scala.reflect.ClassTag

import org.apache.spark.{SparkEnv, SparkException}
import org.apache.spark.rdd.RDD
import org.apache.spark.scheduler.ExecutorCacheTaskLocation
import org.apache.spark.storage.{BlockId, RDDBlockId, StorageLevel}

/**
 * Blocks of rows under names of our own, in Spark's block manager.
 *
 * Private in Spark: the block manager. `RDD.persist` names a block by its partition, so it cannot tell two attempts apart.
 */
object StoredBlocks {
  private val MostFailedPeers = 3

  private def blocks = SparkEnv.get.blockManager

  /** Stores them on this executor, and returns the bytes that they take. */
  def put[T: ClassTag](block: RDDBlockId, values: Iterator[T]): Long = {
    if (!blocks.putIterator(block, values, StorageLevel.MEMORY_AND_DISK)) {
      throw new SparkException(s"$block could not be stored")
    }
    blocks.getStatus(block).fold(0L)(status => status.memSize.max(status.diskSize))
  }

  /** From whichever executor has it. */
  def get[T: ClassTag](block: RDDBlockId): Option[Iterator[T]] =
    blocks.get[T](block).map(_.data.asInstanceOf[Iterator[T]])

  /**
   * Tells whether a peer took a copy. A storage level of two copies would choose among the peers of up to a minute ago,
   * of which there may have been none. This asks the driver for them afresh.
   */
  def copyToPeer(block: RDDBlockId): Boolean =
    blocks.replicateBlock(block, Set.empty, maxReplicas = 2, Some(MostFailedPeers))

  def hasPeers: Boolean = blocks.master.getPeers(blocks.blockManagerId).nonEmpty

  /** The preferred location that names this executor. */
  def here: String = ExecutorCacheTaskLocation(blocks.blockManagerId.host, blocks.blockManagerId.executorId).toString

  def isAnyLost(wanted: Seq[RDDBlockId]): Boolean =
    blocks.master.getLocations(wanted.toArray[BlockId]).exists(_.isEmpty)

  /** Has Spark's cleaner delete the blocks that bear the RDD's id, as it does for one that is persisted. */
  def removeWhenUnreachable(rdd: RDD[_]): Unit = rdd.context.cleaner.foreach(_.registerRDDForCleanup(rdd))
}
