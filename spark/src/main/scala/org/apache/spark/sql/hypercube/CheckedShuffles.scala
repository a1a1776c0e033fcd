package org.apache.spark.sql.hypercube

import java.io.IOException

import org.apache.spark.SparkConf
import org.apache.spark.network.buffer.{FileSegmentManagedBuffer, ManagedBuffer}
import org.apache.spark.shuffle.IndexShuffleBlockResolver
import org.apache.spark.shuffle.sort.SortShuffleManager
import org.apache.spark.storage.BlockId

/**
 * Spark's shuffles, which serve no block that reaches past the end of its file. If the file ends between two partitions,
 * the [[CheckedLz4Codec]] could not tell.
 */
private[spark] final class CheckedShuffles(conf: SparkConf) extends SortShuffleManager(conf) {
  override val shuffleBlockResolver: IndexShuffleBlockResolver = new IndexShuffleBlockResolver(conf) {
    override def getBlockData(block: BlockId, folders: Option[Array[String]]): ManagedBuffer =
      super.getBlockData(block, folders) match {
        case part: FileSegmentManagedBuffer if part.getOffset + part.getLength > part.getFile.length =>
          throw new IOException(s"${part.getFile} is missing, or ends before $block does.")
        case whole => whole
      }
  }
}
