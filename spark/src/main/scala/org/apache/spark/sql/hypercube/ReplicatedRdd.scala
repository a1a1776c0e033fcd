package org.apache.spark.sql.hypercube

import scala.annotation.tailrec
import scala.concurrent.duration._
import scala.reflect.ClassTag

import hypercube.core.error.{CodedException, ErrorCode}
import hypercube.core.tile.ColumnarRows
import org.apache.spark.{InterruptibleIterator, Partition, SparkContext, SparkEnv, SparkException, TaskContext}
import org.apache.spark.internal.Logging
import org.apache.spark.rdd.RDD
import org.apache.spark.scheduler.ExecutorCacheTaskLocation
import org.apache.spark.scheduler.cluster.CoarseGrainedClusterMessages.IsExecutorAlive
import org.apache.spark.scheduler.cluster.CoarseGrainedSchedulerBackend
import org.apache.spark.storage.{BlockId, BlockManager, RDDBlockId, StorageLevel}
import org.apache.spark.util.RpcUtils

/**
 * Rows that might differ if they were computed again. Two executors store each partition, so that either may be lost.
 *
 * Spark's own cache would not do. If it runs a task twice, it keeps both outputs under one name, and readers may get
 * either. Here each attempt stores under a name of its own, and only the one that Spark accepts is ever read.
 *
 * @param source where the rows can be read again after all, by any task, if both copies are lost
 * @param twice false where no executor can be lost, so that one copy is enough
 */
final class ReplicatedRdd[T: ClassTag] private (owner: SparkContext, source: Option[RDD[T]], twice: Boolean)
    extends RDD[T](owner, Nil) {
  @transient @volatile private var stored: Array[ReplicatedRdd.Stored] = _
  @transient private var took: FiniteDuration = _
  @transient private var isFromALayout: Boolean = false
  private var replacements: Option[ReplicatedRdd.Replacements] = None

  def rows: Long = stored.map(_.rows).sum

  /** What one copy takes in memory, or before it is compressed for the disk. */
  def bytes: Long = stored.map(_.bytes).sum

  /** How many rows were sent to a second executor. */
  def copiedRows: Long = stored.filter(_.isCopied).map(_.rows).sum

  /** What those rows take where they are stored. */
  def copiedBytes: Long = stored.filter(_.isCopied).map(_.bytes).sum

  /** Whether there was no second executor for some partition. */
  def lacksACopy: Boolean = twice && !stored.forall(_.isCopied)

  /** Whether every copy of some partition is gone. */
  def isLost: Boolean = source.isEmpty && lostPartitions.nonEmpty

  def lostPartitions: Seq[Int] = {
    val holders = context.env.blockManager.master.getLocations(stored.map[BlockId](_.block))
    holders.indices.filter(holders(_).isEmpty)
  }

  private[hypercube] def wasStoredFromALayout: Boolean = isFromALayout

  def storingTime: FiniteDuration = took

  /** The name under which the partition was last stored. */
  def blockOf(partition: Int): RDDBlockId = stored(partition).block

  /** What the tasks of these partitions fetched from Spark's shuffles, and their second copies. */
  def rowsMovedToStore(partitions: Seq[Int]): Long =
    partitions.map(stored).map(own => own.fetchedRows + (if (twice) own.rows else 0)).sum

  /** Must be called before any task reads the rows. */
  def whenLost(ask: ReplicatedRdd.Replacements): Unit = replacements = Some(ask)

  /** Computes the partitions anew. It throws, and replaces none, unless each has the same rows as before, in any order. */
  def storeAgain(chunks: RDD[ColumnarRows], partitions: Seq[Int]): Unit = {
    val again = ReplicatedRdd.storeAll(id, twice, chunks, partitions)(_.size).map(own => own.index -> own).toMap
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
    @tailrec def read(block: RDDBlockId): Iterator[T] =
      SparkEnv.get.blockManager.get[T](block).map(_.data.asInstanceOf[Iterator[T]]).orElse(again) match {
        case Some(rows) => rows
        case None => read(replacements.getOrElse(throw ReplicatedRdd.everyCopyLost).of(own.index, block, task))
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

  private val MostFailedPeers = 3
  private val LongestRetrying = 30.seconds
  private val RetryMillis = 200L

  private final case class Stored(
      index: Int,
      block: RDDBlockId,
      location: String,
      rows: Long,
      bytes: Long,
      isCopied: Boolean,
      digest: Long,
      fetchedRows: Long,
      ofSource: Option[Partition] = None)
      extends Partition

  /** Tells a task where else a partition is. */
  trait Replacements extends Serializable {

    /** Another block with the same rows. It ends the task if there is none, or none yet. */
    def of(partition: Int, missed: RDDBlockId, task: TaskContext): RDDBlockId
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
    backedBy(None, batches, twice, own)(rowsIn)

  /** The same, where the source may give the same partitions again with no shuffle, or fail. */
  def backedBy[T: ClassTag](source: Option[RDD[T]], batches: RDD[T], twice: Boolean, own: Runnable => Unit)(
      rowsIn: T => Int): ReplicatedRdd[T] = {
    val context = batches.context
    val replicated = new ReplicatedRdd[T](context, source, twice)
    context.cleaner.foreach(_.registerRDDForCleanup(replicated))
    val id = replicated.id
    own(() => if (!context.isStopped && !replicated.isAwaited) context.unpersistRDD(id, blocking = false))
    replicated.isFromALayout = ReadsALayout.anyOf(Lineage.of(batches))
    val start = Deadline.now
    replicated.stored = storeAll(id, twice, batches, batches.partitions.indices)(rowsIn)
      .map(done => done.copy(ofSource = source.map(_.partitions(done.index))))
    replicated.took = Deadline.now - start
    if (replicated.lacksACopy) logWarning(OneCopyWarning)
    replicated
  }

  private def storeAll[T: ClassTag](rdd: Int, twice: Boolean, batches: RDD[T], partitions: Seq[Int])(
      rowsIn: T => Int): Array[Stored] = {
    val context = batches.context
    context.runJob(batches, store(rdd, twice, new SparkSchedulerState(context).executors, rowsIn) _, partitions)
  }

  private def store[T: ClassTag](rdd: Int, twice: Boolean, executors: Set[String], rowsIn: T => Int)(
      task: TaskContext,
      batches: Iterator[T]) = {
    val blocks = SparkEnv.get.blockManager
    val block = RDDBlockId(rdd, task.taskAttemptId().toInt & Int.MaxValue)
    var rows, digest = 0L
    val counted = batches.tapEach(rows += rowsIn(_)).tapEach {
      case chunk: ColumnarRows => digest += chunk.digest
      case _ =>
    }
    if (!blocks.putIterator(block, counted, StorageLevel.MEMORY_AND_DISK)) {
      throw new SparkException(s"$block could not be stored")
    }
    val bytes = blocks.getStatus(block).fold(0L) { status =>
      if (status.diskSize > 0) DamagedBlocksPlugin.uncompressedBytes(blocks, block) else status.memSize
    }
    val isCopied = twice && copyToPeer(blocks, block, executors)
    val here = blocks.blockManagerId
    task.taskMetrics().mergeShuffleReadMetrics()
    Stored(
      task.partitionId(),
      block,
      ExecutorCacheTaskLocation(here.host, here.executorId).toString,
      rows,
      bytes,
      isCopied,
      digest,
      task.taskMetrics().shuffleReadMetrics.recordsRead
    )
  }

  /**
   * A storage level of two copies would choose among the peers of up to a minute ago. There may have been none then, or
   * their ports may now belong to another gateway's executors. This asks the driver for them afresh. A peer may be
   * just coming or going, so a copy that fails is tried again for a while. Returns false if there is no
   * other executor, and fails the task if there is one that takes no copy.
   *
   * @param executors those that the driver had. After a failed fetch, Spark leaves a living one out of the peers until
   *   its next heartbeat
   */
  private[hypercube] def copyToPeer(blocks: BlockManager, block: RDDBlockId, executors: Set[String]): Boolean = {
    val giveUp = LongestRetrying.fromNow
    lazy val driver =
      RpcUtils.makeDriverRef(CoarseGrainedSchedulerBackend.ENDPOINT_NAME, blocks.conf, SparkEnv.get.rpcEnv)
    // Spark may also go on listing a peer whose executor has gone.
    def hasPeers = (executors - blocks.executorId ++ blocks.master.getPeers(blocks.blockManagerId).map(_.executorId))
      .exists(other => driver.askSync[Boolean](IsExecutorAlive(other)))
    @tailrec def attempt(): Boolean =
      if (blocks.replicateBlock(block, Set.empty, maxReplicas = 2, Some(MostFailedPeers))) true
      else if (!hasPeers) false
      else if (giveUp.isOverdue()) {
        val reason = s"For $LongestRetrying, no other executor took a copy of rows that this query cannot compute " +
          "again. Check the workers' disks and network, and run it again."
        throw new CodedException(ErrorCode.WORKERS_LOST, reason)
      } else {
        SparkSchedulerState.stopIfKilled(TaskContext.get())
        Thread.sleep(RetryMillis)
        attempt()
      }
    attempt()
  }
}
