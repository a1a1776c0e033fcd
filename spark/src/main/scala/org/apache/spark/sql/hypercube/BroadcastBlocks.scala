package org.apache.spark.sql.hypercube

import scala.reflect.ClassTag

import org.apache.spark.SparkEnv
import org.apache.spark.broadcast.Broadcast
import org.apache.spark.storage.{BroadcastBlockId, StorageLevel}

/** One process's blocks of Spark's broadcasts. */
final class BroadcastBlocks(env: SparkEnv) {

  /** On the driver of a cluster. Spark's cleaner does not know of it, so the caller must remove its blocks. */
  def create[T: ClassTag](value: T): Broadcast[T] = env.broadcastManager.newBroadcast(value, isLocal = false)

  /** Stores the value as a task does once it has fetched it, so that none needs to. */
  def put(id: Long, value: Any): Unit =
    env.blockManager.putSingle(BroadcastBlockId(id), value, StorageLevel.MEMORY_AND_DISK, tellMaster = false)

  /** The driver hears only of those that were fetched. */
  def remove(id: Long): Unit = env.blockManager.removeBroadcast(id, tellMaster = true)

  /** On the driver. It takes a message to each executor, and does not wait. */
  def removeFromExecutors(id: Long): Unit =
    env.blockManager.master.removeBroadcast(id, removeFromMaster = false, blocking = false)
}
