package org.apache.spark.sql.hypercube

import java.io.OutputStream

import scala.util.{Try, Using}

import org.apache.spark.{ExceptionFailure, SparkContext, SparkEnv, TaskFailedReason}
import org.apache.spark.api.plugin.{DriverPlugin, ExecutorPlugin, PluginContext, SparkPlugin}
import org.apache.spark.storage.{BlockId, BlockManager}

/**
 * When a task has met damaged bytes, drops the executor's damaged stored rows before the task is tried again. It then reads
 * another copy, or computes them anew. Spark would read the same file on every attempt. It also watches for [[FailingDisks]].
 */
final class DamagedBlocksPlugin extends SparkPlugin {
  override def driverPlugin: DriverPlugin = new DriverPlugin {
    override def init(context: SparkContext, plugin: PluginContext): java.util.Map[String, String] = {
      FailingDisks.watch(context)
      java.util.Map.of()
    }
  }

  override def executorPlugin: ExecutorPlugin = new ExecutorPlugin {
    override def onTaskFailed(reason: TaskFailedReason): Unit = reason match {
      case failure: ExceptionFailure if failure.exception.exists(DamagedBytesException.caused) =>
        val blocks = SparkEnv.get.blockManager
        // The reader of a stream does not know which block it has.
        blocks.diskBlockManager.getAllBlocks().filter(isDamaged(blocks, _)).foreach(blocks.removeBlock(_))
      case _ =>
    }
  }

  /** A block has a size on disk once it is whole. */
  private def isDamaged(blocks: BlockManager, block: BlockId): Boolean =
    block.isRDD && blocks.getStatus(block).exists(_.diskSize > 0) &&
      Try(DamagedBlocksPlugin.uncompressedBytes(blocks, block)).isFailure
}

private object DamagedBlocksPlugin {

  /** Reads all of a block that is on this executor's disk, and so verifies it. */
  def uncompressedBytes(blocks: BlockManager, block: BlockId): Long = blocks.getLocalBytes(block).fold(0L) { bytes =>
    try {
      val rows = blocks.serializerManager.wrapForCompression(block, bytes.toInputStream())
      Using.resource(rows)(_.transferTo(OutputStream.nullOutputStream))
    } finally blocks.releaseLockAndDispose(block, bytes)
  }
}
