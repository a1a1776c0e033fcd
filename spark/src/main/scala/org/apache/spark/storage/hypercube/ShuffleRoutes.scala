package org.apache.spark.storage.hypercube

import java.nio.ByteBuffer
import java.util.concurrent.CompletableFuture

import org.apache.commons.lang3.reflect.FieldUtils
import org.apache.spark.SparkEnv
import org.apache.spark.network.buffer.NioManagedBuffer
import org.apache.spark.network.shuffle.{BlockFetchingListener, BlockStoreClient, DownloadFileManager}
import org.apache.spark.network.shuffle.checksum.Cause
import org.apache.spark.storage.{BlockId, ShuffleBlockBatchId, ShuffleBlockId}

/** Is offered every fetch of this executor's from one of Spark's shuffles. Spark's own transport gets what it leaves. */
abstract class ShuffleRoutes {

  /**
   * Gives the first few of the blocks, which are all of one shuffle, or none if Spark is to fetch them. A failure says
   * that the executor is lost. The answer must not be completed on a thread of the network.
   */
  protected def fetch(executor: String, blocks: Seq[ShuffleBlockBatchId]): CompletableFuture[Seq[Array[Byte]]]

  final def install(env: SparkEnv): Unit =
    FieldUtils.writeField(env.blockManager, "blockStoreClient", new Client(env.blockManager.blockStoreClient), true)

  private final class Client(sparks: BlockStoreClient) extends BlockStoreClient {

    /** Each block is reported once, by whichever way it has come. Those that are to go to files are Spark's. */
    override def fetchBlocks(
        host: String,
        port: Int,
        executor: String,
        names: Array[String],
        listener: BlockFetchingListener,
        files: DownloadFileManager): Unit = {
      def fromSpark(left: Seq[String]): Unit = sparks.fetchBlocks(host, port, executor, left.toArray, listener, files)
      def fetchAll(left: Seq[(String, ShuffleBlockBatchId)]): Unit = if (left.nonEmpty) {
        fetch(executor, left.map(_._2)).whenComplete { (came, failure) =>
          if (failure != null) left.foreach { case (name, _) => listener.onBlockFetchFailure(name, failure) }
          else if (came.isEmpty) fromSpark(left.map(_._1))
          else {
            for (((name, _), bytes) <- left.zip(came))
              listener.onBlockFetchSuccess(name, new NioManagedBuffer(ByteBuffer.wrap(bytes)))
            fetchAll(left.drop(came.size))
          }
        }: Unit
      }
      val ranges = names.toVector.map(name => name -> BlockId(name)).collect {
        case (name, range: ShuffleBlockBatchId) => name -> range
        case (name, ShuffleBlockId(shuffle, map, reader)) =>
          name -> ShuffleBlockBatchId(shuffle, map, reader, reader + 1)
      }
      if (files == null && ranges.size == names.length) fetchAll(ranges) else fromSpark(names.toSeq)
    }

    override def diagnoseCorruption(
        host: String,
        port: Int,
        executor: String,
        shuffle: Int,
        map: Long,
        reader: Int,
        checksum: Long,
        algorithm: String): Cause =
      sparks.diagnoseCorruption(host, port, executor, shuffle, map, reader, checksum, algorithm)

    /** The block manager closes Spark's. */
    override def close(): Unit = ()
  }
}
