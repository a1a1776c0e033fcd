package org.apache.spark.sql.hypercube

import java.lang.ref.Cleaner

import scala.annotation.tailrec
import scala.concurrent.duration._
import scala.reflect.ClassTag

import hypercube.core.error.{CodedException, ErrorCode}
import hypercube.core.tile.ColumnarRows
import org.apache.spark.{InterruptibleIterator, Partition, SparkContext, SparkEnv, SparkException, TaskContext}
import org.apache.spark.internal.Logging
import org.apache.spark.rdd.RDD
import org.apache.spark.scheduler.ExecutorCacheTaskLocation
import org.apache.spark.storage.{BlockId, BlockManager, RDDBlockId}
import org.apache.spark.storage.hypercube.{BlockPeers, StoredBlock, UnlistedBlocks}

/**
 * Rows that might differ if they were computed again. Two executors store each partition, so that either may be lost.
 *
 * Spark's own cache would not do. If it runs a task twice, it keeps both outputs under one name, and readers may get
 * either. Here each attempt stores under a name of its own, and only the one that Spark accepts is ever read.
 *
 * @param source where the rows can be read again after all, by any task, if both copies are lost
 * @param twice false where no executor can be lost, so that one copy is enough
 * @param unlisted None if Spark's master is to list the blocks
 */
final class ReplicatedRdd[T: ClassTag] private (
    owner: SparkContext,
    source: Option[RDD[T]],
    private val twice: Boolean,
    @transient private val unlisted: Option[UnlistedBlocks])
    extends RDD[T](owner, Nil) {
  @transient @volatile private var stored: Array[ReplicatedRdd.Stored] = _
  @transient private var took: FiniteDuration = _
  @transient private var isFromALayout: Boolean = false
  private var replacements: Option[ReplicatedRdd.Replacements] = None

  def rows: Long = stored.map(_.rows).sum

  /** What one copy takes in memory, or before it is compressed for the disk. */
  def bytes: Long = stored.map(_.block.bytes).sum

  /** How many rows were sent to a second executor. */
  def copiedRows: Long = stored.filter(_.isCopied).map(_.rows).sum

  /** What those rows take where they are stored. */
  def copiedBytes: Long = stored.filter(_.isCopied).map(_.block.bytes).sum

  /** Whether there was no second executor for some partition. */
  def lacksACopy: Boolean = twice && !stored.forall(_.isCopied)

  /** Whether every copy of some partition is gone. */
  def isLost: Boolean = source.isEmpty && lostPartitions.nonEmpty

  def lostPartitions: Seq[Int] = {
    val names = stored.toIndexedSeq.map(_.block.name)
    def listed = context.env.blockManager.master.getLocations(names.toArray[BlockId]).map(_.nonEmpty)
    val isHeld = unlisted.fold(listed)(blocks => names.map(blocks.held(id)))
    names.indices.filterNot(isHeld)
  }

  private[hypercube] def wasStoredFromALayout: Boolean = isFromALayout

  def storingTime: FiniteDuration = took

  /** As the partition was last stored. */
  def blockOf(partition: Int): StoredBlock = stored(partition).block

  /** What the tasks of these partitions fetched from Spark's shuffles, and their second copies. */
  def rowsMovedToStore(partitions: Seq[Int]): Long =
    partitions.map(stored).map(own => own.fetchedRows + (if (twice) own.rows else 0)).sum

  /** Must be called before any task reads the rows. */
  def whenLost(ask: ReplicatedRdd.Replacements): Unit = replacements = Some(ask)

  /** Computes the partitions anew. It throws, and replaces none, unless each has the same rows as before, in any order. */
  def storeAgain(chunks: RDD[ColumnarRows], partitions: Seq[Int]): Unit = {
    val again = ReplicatedRdd.storeAll(this, chunks, partitions)(_.size).map(own => own.index -> own).toMap
    if (again.exists { case (index, own) => own.rows != stored(index).rows || own.digest != stored(index).digest }) {
      throw new IllegalStateException("A partition gave other rows than at first")
    }
    stored = stored.map(first => again.getOrElse(first.index, first))
  }

  /** Whether a lazy checkpoint has yet to read the rows. No job tells of one before it is first used. */
  private def isAwaited: Boolean = context.getPersistentRDDs.values
    .filter(rdd => rdd.checkpointData.isDefined && !rdd.isCheckpointed)
    .exists(ReplicatedRdd.under(_).contains(this))

  override protected def getPartitions: Array[Partition] = stored.toArray

  override protected def getPreferredLocations(partition: Partition): Seq[String] =
    Seq(stored(partition.index).location)

  override def compute(partition: Partition, task: TaskContext): Iterator[T] = {
    val own = partition.asInstanceOf[ReplicatedRdd.Stored]
    def again = source.zip(own.ofSource).map { case (rows, split) => rows.iterator(split, task) }
    @tailrec def read(block: StoredBlock): Iterator[T] =
      block.read[T]().orElse(again) match {
        case Some(rows) => rows
        case None => read(replacements.getOrElse(throw ReplicatedRdd.everyCopyLost).of(own.index, block.name, task))
      }
    new InterruptibleIterator(task, read(own.block))
  }
}

/** An RDD that is computed from stored rows, although they are not among its dependencies. */
trait ReadsStoredRows {
  def storedRows: Seq[ReplicatedRdd[_]]
}

/** An RDD whose rows come from a layout. */
trait ReadsALayout

object ReadsALayout {

  /** Whether any of the RDDs does, or holds rows that were stored from one. */
  def anyOf(rdds: Seq[RDD[_]]): Boolean = rdds.exists {
    case stored: ReplicatedRdd[_] => stored.wasStoredFromALayout
    case other => other.isInstanceOf[ReadsALayout]
  }
}

object ReplicatedRdd extends Logging {
  val OneCopyWarning: String = "Rows that cannot be computed again are stored on only one executor, since there was " +
    "no other. The query fails if that executor is lost."

  private val cleaner: Cleaner = Cleaner.create()
  private val LongestRetrying = 30.seconds
  private val RetryMillis = 200L

  private final case class Stored(
      index: Int,
      block: StoredBlock,
      location: String,
      rows: Long,
      digest: Long,
      fetchedRows: Long,
      ofSource: Option[Partition] = None)
      extends Partition {
    def isCopied: Boolean = block.holders.size > 1
  }

  /** Tells a task where else a partition is. */
  trait Replacements extends Serializable {

    /** Another block with the same rows. It ends the task if there is none, or none yet. */
    def of(partition: Int, missed: RDDBlockId, task: TaskContext): StoredBlock
  }

  def everyCopyLost: CodedException = new CodedException(
    ErrorCode.WORKERS_LOST,
    "Every copy was lost of rows that this query cannot compute again, such as those of a LIMIT. Run it again.")

  /** Those that the RDD is computed from. */
  def under(rdd: RDD[_]): Seq[ReplicatedRdd[_]] = Lineage.of(rdd).flatMap {
    case stored: ReplicatedRdd[_] => Seq(stored)
    case reader: ReadsStoredRows => reader.storedRows
    case _ => Nil
  }

  /**
   * Computes the batches of rows now.
   *
   * @param own is given the way to delete them. Otherwise they stay for as long as anybody has the result
   */
  def of[T: ClassTag](batches: RDD[T], twice: Boolean, own: Runnable => Unit)(rowsIn: T => Int): ReplicatedRdd[T] =
    backedBy(None, batches, twice, own, None)(rowsIn)

  /** The same, where the source may give the same partitions again with no shuffle, or fail. */
  def backedBy[T: ClassTag](
      source: Option[RDD[T]],
      batches: RDD[T],
      twice: Boolean,
      own: Runnable => Unit,
      unlisted: Option[UnlistedBlocks])(rowsIn: T => Int): ReplicatedRdd[T] = {
    val context = batches.context
    val replicated = new ReplicatedRdd[T](context, source, twice, unlisted)
    val id = replicated.id
    unlisted.fold(context.cleaner.foreach(_.registerRDDForCleanup(replicated)))(removeWhenUnused(replicated, id, _))
    own { () =>
      if (!context.isStopped && !replicated.isAwaited)
        unlisted.fold(context.unpersistRDD(id, blocking = false))(_.remove(id))
    }
    replicated.isFromALayout = ReadsALayout.anyOf(Lineage.of(batches))
    val start = Deadline.now
    replicated.stored = storeAll(replicated, batches, batches.partitions.indices)(rowsIn)
      .map(done => done.copy(ofSource = source.map(_.partitions(done.index))))
    replicated.took = Deadline.now - start
    if (replicated.lacksACopy) logWarning(OneCopyWarning)
    replicated
  }

  private def removeWhenUnused(rows: AnyRef, id: Int, blocks: UnlistedBlocks): Unit =
    cleaner.register(rows, () => blocks.remove(id)): Unit

  private def storeAll[T: ClassTag](rows: ReplicatedRdd[_], batches: RDD[T], partitions: Seq[Int])(
      rowsIn: T => Int): Array[Stored] = {
    val (id, twice, isUnlisted) = (rows.id, rows.twice, rows.unlisted.isDefined)
    val executors = new SparkSchedulerState(rows.context).executors
    rows.context.runJob(batches, store(id, twice, isUnlisted, executors, rowsIn) _, partitions)
  }

  private def store[T: ClassTag](
      rdd: Int,
      twice: Boolean,
      isUnlisted: Boolean,
      executors: Set[String],
      rowsIn: T => Int)(task: TaskContext, batches: Iterator[T]) = {
    val blocks = SparkEnv.get.blockManager
    val block = UnlistedBlocks.name(rdd, task.taskAttemptId(), isUnlisted)
    var rows, digest = 0L
    val counted = batches.tapEach(rows += rowsIn(_)).tapEach {
      case chunk: ColumnarRows => digest += chunk.digest
      case _ =>
    }
    if (!StoredBlock.put(block, counted)) {
      throw new SparkException(s"$block could not be stored")
    }
    val bytes = blocks.getStatus(block).fold(0L) { status =>
      if (status.diskSize > 0) DamagedBlocksPlugin.uncompressedBytes(blocks, block) else status.memSize
    }
    val peer = if (twice) copyToPeer(blocks, block, executors) else None
    val here = blocks.blockManagerId
    task.taskMetrics().mergeShuffleReadMetrics()
    Stored(
      task.partitionId(),
      StoredBlock(block, here.executorId :: peer.toList, bytes),
      ExecutorCacheTaskLocation(here.host, here.executorId).toString,
      rows,
      digest,
      task.taskMetrics().shuffleReadMetrics.recordsRead
    )
  }

  /**
   * Gives the executor that took the copy. A peer may be just coming or going, so a copy that fails is tried again for
   * a while. Returns None if there is no other executor, and fails the task if there is one that takes no copy.
   *
   * @param executors those that the driver had. After a failed fetch, Spark leaves a living one out of the peers until
   *   its next heartbeat
   */
  private[hypercube] def copyToPeer(blocks: BlockManager, block: RDDBlockId, executors: Set[String]): Option[String] = {
    val (peers, giveUp) = (BlockPeers.of(blocks), LongestRetrying.fromNow)
    @tailrec def attempt(among: Set[String]): Option[String] = {
      val holder = peers.copy(block, among)
      if (holder.isDefined || !peers.anyIsAlive(executors)) holder
      else if (giveUp.isOverdue()) {
        val reason = s"For $LongestRetrying, no other executor took a copy of rows that this query cannot compute " +
          "again. Check the workers' disks and network, and run it again."
        throw new CodedException(ErrorCode.WORKERS_LOST, reason)
      } else {
        SparkSchedulerState.stopIfKilled(TaskContext.get())
        Thread.sleep(RetryMillis)
        attempt(Set.empty)
      }
    }
    attempt(executors)
  }
}
