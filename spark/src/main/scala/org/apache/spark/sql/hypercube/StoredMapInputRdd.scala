package org.apache.spark.sql.hypercube

import java.io.ObjectOutputStream

import scala.concurrent.Future
import scala.reflect.classTag

import hypercube.core.error.{CodedException, ErrorCode}
import org.apache.spark.{InterruptibleIterator, Partition, SparkEnv, TaskContext}
import org.apache.spark.rdd.RDD
import org.apache.spark.scheduler.hypercube.{SparkJob, StartingMapStage}
import org.apache.spark.shuffle.checksum.RowBasedChecksum
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.UnsafeRow
import org.apache.spark.sql.columnar.CachedBatch
import org.apache.spark.storage.{BlockId, RDDBlockId, StorageLevel}

/**
 * The rows that a shuffle's map tasks read, kept on the disks of two executors, so that a lost map output is made again
 * from the same rows.
 *
 * Unlike a [[ReplicatedRdd]], it computes a partition again if both copies are lost, and a task that runs twice at once
 * may leave two versions. The shuffle's checksums must notice either.
 */
final class StoredMapInputRdd private[hypercube] (rows: RDD[InternalRow], columns: Int) extends RDD[InternalRow](rows) {
  context.cleaner.foreach(_.registerRDDForCleanup(this))

  /** As of its stage's latest start. A DataFrame may outlive them, and their ports may then be others'. */
  @volatile private var executors: Set[String] = Set.empty

  /** Goes up whenever a shuffle below has come out otherwise, since what was stored before then fits none of its rows. */
  @volatile private var generation = 0
  private val blocksPerGeneration = rows.getNumPartitions
  @transient @volatile private var inputChecksums = Option.empty[Seq[Long]]

  /** Partitions whose rows may be in a cached DataFrame. Spark would not drop that if they came out otherwise. */
  private var irreplaceable = Set.empty[Int]

  /** The checksums that lost map outputs must have again, since a program holds some of their rows and will read the rest. */
  private var requiredChecksums = Map.empty[Int, Long]
  private var runningChecksums = Array.empty[RowBasedChecksum]

  /** The outcomes of the jobs that hand a program only some of the rows, by their ids. One that has succeeded is enough. */
  @transient @volatile private var partialReadings = Map.empty[Int, Future[Unit]]

  /** Spark's scheduler serializes the RDD for each attempt at its stage, and has no other hook for that moment. */
  private def writeObject(out: ObjectOutputStream): Unit = {
    for (stage <- StartingMapStage.of(this)) {
      executors = new SparkSchedulerState(context).executors
      stage.noticeChangedOutputs()
      val latest = stage.inputChecksums
      if (inputChecksums.exists(_ != latest)) {
        generation += 1
        stage.forgetOutputs()
      }
      inputChecksums = Some(latest)
      val lost = stage.lostOutputs
      val caches = if (lost.isEmpty) Nil else cachesAbove
      irreplaceable =
        if (caches.exists(_.elementClassTag == classTag[CachedBatch])) lost.keysIterator.toSet else Set.empty
      requiredChecksums = if (caches.nonEmpty || mayBePartlyRead(stage)) lost else Map.empty
      runningChecksums = stage.runningChecksums
    }
    out.defaultWriteObject()
  }

  /** For the first writing of its shuffle by a job with results, which must read no shuffle that has checksums. */
  def beginOutsideAStage(): Unit = if (inputChecksums.isEmpty) {
    executors = new SparkSchedulerState(context).executors
    inputChecksums = Some(Nil)
  }

  private def cachesAbove: Seq[RDD[_]] = context.getPersistentRDDs.values.toSeq.filter { cache =>
    Lineage.of(cache).contains(this) && StoredMapInputRdd.missingBlocks(cache) < cache.getNumPartitions
  }

  /** Once the job has succeeded, the rest may be read at any later time, and no job may replace the rows by others. */
  def notePartialReading(job: SparkJob): Unit = synchronized {
    if (!partialReadings.values.exists(_.value.exists(_.isSuccess)))
      partialReadings = partialReadings.filterNot(_._2.value.exists(_.isFailure)) + (job.id -> job.outcome)
  }

  /** A job that is still running may succeed before the stage ends, unless the stage runs for it alone. */
  private def mayBePartlyRead(stage: StartingMapStage): Boolean = partialReadings.exists { case (job, outcome) =>
    outcome.value.fold(!stage.runsOnlyFor(job))(_.isSuccess)
  }

  /** Whether both copies of some partition are gone. */
  def isLost: Boolean =
    inputChecksums.nonEmpty && StoredMapInputRdd.missingBlocks(this, generation * blocksPerGeneration) > 0

  def discard(): Unit = if (!context.isStopped) context.unpersistRDD(id, blocking = false)

  override protected def getPartitions: Array[Partition] = rows.partitions

  override def compute(partition: Partition, task: TaskContext): Iterator[InternalRow] = {
    val (blocks, block) =
      (SparkEnv.get.blockManager, RDDBlockId(id, generation * blocksPerGeneration + partition.index))
    // A copy that was made from a damaged file is damaged too, and only a task on its own executor would drop it.
    if (blocks.getStatus(block).isEmpty) task.addTaskFailureListener { (_, failure) =>
      if (DamagedBytesException.caused(failure)) blocks.master.removeBlock(block)
    }
    requiredChecksums.get(partition.index).foreach(requireChecksum(task, _))
    var isNew = false
    def computed() = {
      if (irreplaceable(partition.index)) {
        throw new CodedException(
          ErrorCode.WORKERS_LOST,
          "Part of a cached DataFrame was lost, and might come out otherwise than the rest. Make the query anew, or unpersist it."
        )
      }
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

  /** Only at the task's end has its writer seen all the rows. Spark registers no output of a task that fails there. */
  private def requireChecksum(task: TaskContext, required: Long): Unit = task.addTaskCompletionListener[Unit] { _ =>
    if (!task.isFailed() && RowBasedChecksum.getAggregatedChecksumValue(runningChecksums) != required) {
      throw new CodedException(
        ErrorCode.WORKERS_LOST,
        "Lost rows came out otherwise than those that have been read or cached already. Make the query anew.")
    }
  }
}

private[hypercube] object StoredMapInputRdd {

  /** Whether the cache lacks partitions, and has lost stored rows that they are computed from. */
  def cannotComplete(cache: RDD[_]): Boolean =
    Lineage.of(cache).collect { case stored: StoredMapInputRdd => stored }.exists(_.isLost) && missingBlocks(cache) > 0

  private def missingBlocks(rdd: RDD[_], first: Int = 0): Int = {
    val blocks = Array.tabulate[BlockId](rdd.getNumPartitions)(at => RDDBlockId(rdd.id, first + at))
    rdd.context.env.blockManager.master.getLocations(blocks).count(_.isEmpty)
  }
}
