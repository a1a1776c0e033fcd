package org.apache.spark.sql.hypercube

import java.io.ObjectOutputStream

import scala.reflect.classTag

import org.apache.spark.{InterruptibleIterator, Partition, SparkEnv, TaskContext}
import org.apache.spark.rdd.RDD
import org.apache.spark.scheduler.hypercube.StartingMapStage
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.UnsafeRow
import org.apache.spark.storage.{RDDBlockId, StorageLevel}

/**
 * The rows that a shuffle's map tasks read, kept on the disks of two executors, so that a lost map output is made again
 * from the same rows.
 *
 * Unlike a [[ReplicatedRdd]], it computes a partition again if both copies are lost, and a task that runs twice at once
 * may leave two versions. The shuffle's checksums must notice either.
 */
final class StoredMapInputRdd private[hypercube] (rows: RDD[InternalRow], columns: Int) extends RDD[InternalRow](rows) {
  context.cleaner.foreach(_.registerRDDForCleanup(this))

  private val executors = new SparkSchedulerState(context).executors

  /** Goes up whenever a shuffle below has come out otherwise, since what was stored before then fits none of its rows. */
  private var generation = 0
  private val blocksPerGeneration = rows.getNumPartitions
  @transient private var inputChecksums = Option.empty[Seq[Long]]

  /** Spark's scheduler serializes the RDD for each attempt at its stage, and has no other hook for that moment. */
  private def writeObject(out: ObjectOutputStream): Unit = {
    for (stage <- StartingMapStage.of(this)) {
      stage.noticeChangedOutputs()
      val latest = stage.inputChecksums
      if (inputChecksums.exists(_ != latest)) {
        generation += 1
        stage.forgetOutputs()
      }
      inputChecksums = Some(latest)
    }
    out.defaultWriteObject()
  }

  def discard(): Unit = if (!context.isStopped) context.unpersistRDD(id, blocking = false)

  override protected def getPartitions: Array[Partition] = rows.partitions

  override def compute(partition: Partition, task: TaskContext): Iterator[InternalRow] = {
    val (blocks, block) =
      (SparkEnv.get.blockManager, RDDBlockId(id, generation * blocksPerGeneration + partition.index))
    // A copy that was made from a damaged file is damaged too, and only a task on its own executor would drop it.
    if (blocks.getStatus(block).isEmpty) task.addTaskFailureListener { (_, failure) =>
      if (DamagedBytesException.caused(failure)) blocks.master.removeBlock(block)
    }
    var isNew = false
    def computed() = {
      isNew = true
      rows.iterator(partition, task).map(_.asInstanceOf[UnsafeRow].copy().getBytes)
    }
    val stored = blocks
      .getOrElseUpdateRDDBlock(task.taskAttemptId(), block, StorageLevel.DISK_ONLY, classTag[Array[Byte]], computed _)
      .fold(_.data.asInstanceOf[Iterator[Array[Byte]]], identity)
    // An earlier attempt may have stored the block and then failed to copy it.
    if (isNew || blocks.master.getLocations(block).size < 2) ReplicatedRdd.copyToPeer(blocks, block, executors)
    val row = new UnsafeRow(columns)
    new InterruptibleIterator(task, stored).map { bytes =>
      row.pointTo(bytes, bytes.length)
      row
    }
  }
}
