package org.apache.spark.storage.hypercube

import scala.reflect.ClassTag

import org.apache.spark.SparkEnv
import org.apache.spark.storage.{RDDBlockId, StorageLevel}

/**
 * A partition's rows in Spark's block store.
 *
 * @param holders the executors that were given it, beginning with the one that computed it
 * @param bytes at most what a copy takes
 */
final case class StoredBlock(name: RDDBlockId, holders: Seq[String], bytes: Long) {

  /** From this executor or another. None if no copy can be had. */
  def read[T: ClassTag](): Option[Iterator[T]] = {
    val blocks = SparkEnv.get.blockManager
    if (UnlistedBlocks.includes(name))
      blocks.getLocalValues(name).map(_.data.asInstanceOf[Iterator[T]]).orElse(BlockPeers.of(blocks).fetch[T](this))
    else blocks.get[T](name).map(_.data.asInstanceOf[Iterator[T]])
  }
}

object StoredBlock {

  /** Keeps the rows in this executor's memory or on its disk. False if they could not be stored. */
  def put[T: ClassTag](name: RDDBlockId, rows: Iterator[T]): Boolean = SparkEnv.get.blockManager
    .putIterator(name, rows, StorageLevel.MEMORY_AND_DISK, tellMaster = !UnlistedBlocks.includes(name))
}
