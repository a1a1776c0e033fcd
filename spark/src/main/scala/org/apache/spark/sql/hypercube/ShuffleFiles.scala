package org.apache.spark.sql.hypercube

import java.io.{BufferedOutputStream, DataInputStream, FileOutputStream}

import scala.util.{Failure, Try, Using}

import org.apache.spark.SparkEnv
import org.apache.spark.network.buffer.ManagedBuffer
import org.apache.spark.network.shuffle.BlockFetchingListener
import org.apache.spark.scheduler.StageInfo
import org.apache.spark.shuffle.IndexShuffleBlockResolver
import org.apache.spark.storage.ShuffleBlockBatchId

/** An executor that serves shuffle files. */
final case class ShuffleServer(executor: String, host: String, port: Int)

/** Writes Spark's indexed shuffle files, with a tile for a partition, and reads ranges of them through its transport. */
final class ShuffleFiles(env: SparkEnv) {
  private val resolver = env.shuffleManager.shuffleBlockResolver.asInstanceOf[IndexShuffleBlockResolver]

  val here: ShuffleServer = {
    val id = env.blockManager.blockManagerId
    ShuffleServer(id.executorId, id.host, id.port)
  }

  def write(shuffle: Int, segment: Long, tileBytes: Array[Long], blocks: Iterable[Array[Byte]]): Unit = {
    val file = resolver.createTempFile(resolver.getDataFile(shuffle, segment))
    try {
      Using.resource(new BufferedOutputStream(new FileOutputStream(file), 1 << 16))(out => blocks.foreach(out.write))
      resolver.writeMetadataFileAndCommit(shuffle, segment, tileBytes, Array.emptyLongArray, file)
    } finally file.delete()
  }

  def remove(shuffle: Int, segment: Long): Unit = resolver.removeDataByMap(shuffle, segment)

  /** For a shuffle that Spark's own tasks wrote. */
  def removeAll(shuffle: Int): Unit = {
    env.mapOutputTracker.unregisterShuffle(shuffle)
    env.shuffleManager.unregisterShuffle(shuffle)
  }

  /** None if it is larger than allowed. */
  def readLocal(shuffle: Int, segment: Long, fromTile: Int, toTile: Int, mostBytes: Long): Option[Array[Byte]] =
    Some(resolver.getBlockData(ShuffleBlockBatchId(shuffle, segment, fromTile, toTile), None))
      .filter(_.size <= mostBytes)
      .map(bytesOf)

  /** Reports once on each segment, from any thread. It may block while it connects. */
  def read(server: ShuffleServer, shuffle: Int, segments: Seq[Long], fromTile: Int, toTile: Int)(
      arrived: (Long, Try[Array[Byte]]) => Unit): Unit = {
    val ids = segments.map(ShuffleBlockBatchId(shuffle, _, fromTile, toTile))
    if (server == here) {
      ids.foreach(id => arrived(id.mapId, Try(bytesOf(resolver.getBlockData(id, None)))))
    } else {
      val segmentOf = ids.map(id => id.name -> id.mapId).toMap
      val listener = new BlockFetchingListener {
        override def onBlockFetchSuccess(id: String, data: ManagedBuffer): Unit =
          arrived(segmentOf(id), Try(bytesOf(data)))
        override def onBlockFetchFailure(id: String, cause: Throwable): Unit = arrived(segmentOf(id), Failure(cause))
      }
      env.blockManager.blockTransferService
        .fetchBlocks(server.host, server.port, server.executor, ids.map(_.name).toArray, listener, null)
    }
  }

  private def bytesOf(data: ManagedBuffer): Array[Byte] = {
    val bytes = new Array[Byte](Math.toIntExact(data.size))
    if (bytes.nonEmpty) Using.resource(new DataInputStream(data.createInputStream()))(_.readFully(bytes))
    bytes
  }
}

object ShuffleFiles {

  /** Whether Spark was set up by us, so that executors serve their own shuffles and have our jar from their start. */
  def areOurs(env: SparkEnv): Boolean =
    env.shuffleManager.isInstanceOf[CheckedShuffles] && !env.blockManager.externalShuffleServiceEnabled

  /** The shuffle that a stage writes, if it is a map stage. */
  def writtenBy(stage: StageInfo): Option[Int] = stage.shuffleDepId

  /** About what Spark's transport, TCP and IP add to a read: one request to open the blocks, and one for each. */
  def envelopeBytes(segments: Int): Long = 300 + 220L * segments
}
