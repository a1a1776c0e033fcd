package org.apache.spark.sql.hypercube

import java.nio.file.{Files, Path}
import java.util.UUID
import java.util.concurrent.atomic.AtomicInteger

import scala.util.Try

import org.apache.spark.SparkEnv
import org.apache.spark.memory.{MemoryMode, UnifiedMemoryManager}
import org.apache.spark.storage.{RDDBlockId, StorageLevel, TempLocalBlockId}

/** @param disk is equal for executors that write to the same one */
final case class FreeSpace(executor: String, disk: String, bytes: Long)

/** An executor's memory and scratch disk, as Spark manages them. */
final class ExecutorStorage(env: SparkEnv) {
  private val blocks = new AtomicInteger
  private val reservations = TempLocalBlockId(UUID.randomUUID)

  /** May evict cached blocks, and never waits. */
  def tryReserve(bytes: Long): Boolean = env.memoryManager.acquireStorageMemory(reservations, bytes, MemoryMode.ON_HEAP)

  def release(bytes: Long): Unit = env.memoryManager.releaseStorageMemory(bytes, MemoryMode.ON_HEAP)

  def scratchFile(): Path = env.blockManager.diskBlockManager.createTempLocalBlock()._2.toPath

  /** Spark spreads files evenly over its local folders, so the fullest of their disks sets the limit. */
  def freeSpace: FreeSpace = {
    val byDisk = env.blockManager.diskBlockManager.localDirs.groupBy(folder => diskOf(folder.toPath))
    FreeSpace(env.executorId, byDisk.keys.min, byDisk.size * byDisk.values.map(_.head.getUsableSpace).min)
  }

  /**
   * Keeps a value until memory is needed for something else. Values with one cache id do not evict each other. The
   * driver is not told, so no other executor will ever fetch it.
   */
  def cache(cacheId: Int, value: AnyRef): Option[Int] = Some(blocks.incrementAndGet()).filter { number =>
    env.blockManager.putSingle[AnyRef](RDDBlockId(cacheId, number), value, StorageLevel.MEMORY_ONLY, tellMaster = false)
  }

  def cached(cacheId: Int, number: Int): Option[AnyRef] =
    env.blockManager.memoryStore.getValues(RDDBlockId(cacheId, number)).map(_.next().asInstanceOf[AnyRef])

  def evict(cacheId: Int, number: Int): Unit = if (cached(cacheId, number).isDefined) {
    env.blockManager.removeBlock(RDDBlockId(cacheId, number), tellMaster = false)
  }

  /** The values of a stored block, if they are in memory as objects. It takes no lock, and so needs no task. */
  def inMemory(block: RDDBlockId): Option[Iterator[Any]] = env.blockManager
    .getStatus(block)
    .filter(_.storageLevel.deserialized)
    .flatMap(_ => env.blockManager.memoryStore.getValues(block))

  def has(block: RDDBlockId): Boolean = env.blockManager.getStatus(block).exists(_.isCached)

  def blocksOf(rdd: Int): Seq[RDDBlockId] =
    env.blockManager
      .getMatchingBlockIds(_.isRDD)
      .flatMap(_.asRDDId)
      .filter(own => own.rddId == rdd && has(own))
      .toVector

  def removeRdd(rdd: Int): Unit = env.blockManager.removeRdd(rdd)

  /** Executors on one computer may have different addresses. Only Linux tells its own name without asking the network. */
  private def diskOf(folder: Path): String =
    Try(s"${Files.readString(Path.of("/proc/sys/kernel/hostname")).strip}:${Files.getAttribute(folder, "unix:dev")}")
      .getOrElse(env.blockManager.blockManagerId.host)
}

object ExecutorStorage {
  def poolBytes(env: SparkEnv): Long = env.memoryManager match {
    case unified: UnifiedMemoryManager => unified.maxHeapMemory
    case other => other.maxOnHeapStorageMemory
  }
}
