package org.apache.spark.sql.hypercube

import java.io.IOException
import java.nio.ByteBuffer
import java.nio.file.Files
import java.util.zip.CRC32

import scala.collection.concurrent.TrieMap

import org.apache.spark.{SparkConf, TaskContext}
import org.apache.spark.network.buffer.{FileSegmentManagedBuffer, ManagedBuffer}
import org.apache.spark.scheduler.MapStatus
import org.apache.spark.shuffle.{IndexShuffleBlockResolver, ShuffleHandle, ShuffleWriteMetricsReporter, ShuffleWriter}
import org.apache.spark.shuffle.sort.SortShuffleManager
import org.apache.spark.storage.{BlockId, ShuffleBlockBatchId, ShuffleBlockId}

/**
 * Spark's shuffles, which serve no block that reaches past the end of its file, or whose index is damaged. If a block
 * begins or ends between the wrong two partitions, the [[CheckedLz4Codec]] could not tell.
 */
private[spark] final class CheckedShuffles(conf: SparkConf) extends SortShuffleManager(conf) {

  /** By shuffle and map. The join's tiles have none, since a cell checks them itself. */
  private val indexChecksums = TrieMap.empty[Int, TrieMap[Long, Long]]

  override val shuffleBlockResolver: IndexShuffleBlockResolver = new IndexShuffleBlockResolver(conf) {
    override def getBlockData(block: BlockId, folders: Option[Array[String]]): ManagedBuffer = {
      val data = super.getBlockData(block, folders)
      block match {
        case one: ShuffleBlockId => checkIndex(one.shuffleId, one.mapId)
        case several: ShuffleBlockBatchId => checkIndex(several.shuffleId, several.mapId)
        case _ =>
      }
      data match {
        case part: FileSegmentManagedBuffer if part.getOffset + part.getLength > part.getFile.length =>
          throw new IOException(s"${part.getFile} is missing, or ends before $block does.")
        case whole => whole
      }
    }
  }

  override def getWriter[K, V](
      handle: ShuffleHandle,
      map: Long,
      task: TaskContext,
      metrics: ShuffleWriteMetricsReporter): ShuffleWriter[K, V] = {
    val writer = super.getWriter[K, V](handle, map, task, metrics)
    new ShuffleWriter[K, V] {
      override def write(records: Iterator[Product2[K, V]]): Unit = {
        writer.write(records)
        val offsets = getPartitionLengths().scanLeft(0L)(_ + _)
        val index = ByteBuffer.allocate(offsets.length * java.lang.Long.BYTES)
        index.asLongBuffer.put(offsets)
        indexChecksums.getOrElseUpdate(handle.shuffleId, TrieMap.empty)(map) = checksumOf(index.array)
      }

      override def stop(success: Boolean): Option[MapStatus] = writer.stop(success)

      override def getPartitionLengths(): Array[Long] = writer.getPartitionLengths()
    }
  }

  override def unregisterShuffle(shuffle: Int): Boolean =
    try super.unregisterShuffle(shuffle)
    finally indexChecksums -= shuffle

  private def checkIndex(shuffle: Int, map: Long): Unit =
    for (maps <- indexChecksums.get(shuffle); written <- maps.get(map)) {
      val index = shuffleBlockResolver.getIndexFile(shuffle, map)
      if (checksumOf(Files.readAllBytes(index.toPath)) != written) throw new IOException(s"$index is damaged.")
    }

  private def checksumOf(bytes: Array[Byte]): Long = {
    val checksum = new CRC32
    checksum.update(bytes)
    checksum.getValue
  }
}
