package org.apache.spark.sql.hypercube

import java.nio.ByteBuffer

import scala.reflect.ClassTag
import scala.util.Try

import org.apache.spark.{SparkEnv, TaskContext}
import org.apache.spark.broadcast.Broadcast
import org.apache.spark.storage.{BroadcastBlockId, StorageLevel}
import org.apache.spark.util.{KeyLock, KnownSizeEstimation}
import org.apache.spark.util.io.ChunkedByteBuffer

/** One process's blocks of Spark's broadcasts. */
final class BroadcastBlocks(env: SparkEnv) {
  private val fetching: KeyLock[BroadcastBlockId] = new KeyLock

  /** On the driver of a cluster. Spark's cleaner does not know of it, so the caller must remove its blocks. */
  def create[T: ClassTag](value: T): Broadcast[T] = env.broadcastManager.newBroadcast(value, isLocal = false)

  /** Stores the value as a task does once it has fetched it, so that none needs to. */
  def put(id: Long, value: Any): Unit =
    env.blockManager.putSingle(BroadcastBlockId(id), value, StorageLevel.MEMORY_AND_DISK, tellMaster = false)

  /**
   * A piece that this executor has, or else that `fetch` gives, or else that Spark can fetch. It is then kept while memory
   * allows, and the driver is not told. Threads that want the same piece wait for the first.
   */
  def pieceOrElse(piece: BroadcastBlockId)(fetch: => Option[Array[Byte]]): Option[Array[Byte]] =
    fetching.withLock(piece) {
      val blocks = env.blockManager
      val kept = blocks.getLocalBytes(piece).map { data =>
        try data.toChunkedByteBuffer(ByteBuffer.allocate).toArray
        finally blocks.releaseLockAndDispose(piece, data)
      }
      kept.orElse {
        val fetched = fetch.orElse(Try(blocks.getRemoteBytes(piece)).toOption.flatten.map(_.toArray))
        for (bytes <- fetched.map(all => new ChunkedByteBuffer(ByteBuffer.wrap(all))))
          blocks.putBytes[Any](piece, bytes, StorageLevel.MEMORY_ONLY_SER, tellMaster = false)
        fetched
      }
    }

  /**
   * Keeps a value that this process has made from a broadcast, if Spark's pool has room. Spark counts it, evicts it when it
   * needs the memory and no task uses it, and removes it with the broadcast.
   */
  def keepDerived(id: Long, value: AnyRef, bytes: Long): Unit = env.blockManager
    .putSingle(derivedBlock(id), new BroadcastBlocks.Sized(value, bytes), StorageLevel.MEMORY_ONLY, tellMaster = false)

  /** That value, which then stays until this thread's task has ended. */
  def useDerived(id: Long): Option[AnyRef] = env.blockManager.getLocalValues(derivedBlock(id)).map { block =>
    TaskContext
      .get()
      .addTaskCompletionListener[Unit](task => env.blockManager.releaseLock(derivedBlock(id), Some(task)))
    block.data.next().asInstanceOf[BroadcastBlocks.Sized].value
  }

  /** Waits for the tasks that use it. */
  def removeDerived(id: Long): Unit = if (env.blockManager.memoryStore.contains(derivedBlock(id))) {
    env.blockManager.removeBlock(derivedBlock(id), tellMaster = false)
  }

  /** The driver hears only of those that were fetched. */
  def remove(id: Long): Unit = env.blockManager.removeBroadcast(id, tellMaster = true)

  /** On the driver. It takes a message to each executor, and does not wait. */
  def removeFromExecutors(id: Long): Unit =
    env.blockManager.master.removeBroadcast(id, removeFromMaster = false, blocking = false)

  private def derivedBlock(id: Long): BroadcastBlockId = BroadcastBlockId(id, "derived")
}

private object BroadcastBlocks {
  private final class Sized(val value: AnyRef, override val estimatedSize: Long) extends KnownSizeEstimation
}
