package hypercube.spark.scope

import scala.annotation.tailrec
import scala.concurrent.duration._
import scala.reflect.ClassTag

import hypercube.core.error.{CodedException, ErrorCode}
import org.apache.spark.{InterruptibleIterator, Partition, SparkContext, TaskContext}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.hypercube.StoredBlocks
import org.apache.spark.storage.RDDBlockId
import org.slf4j.LoggerFactory

/**
 * Rows that might differ if they were computed again. Two executors store each partition, so that either may be lost.
 *
 * Spark's own cache would not do. If it runs a task twice, it keeps both outputs under one name, and readers may get
 * either. Here each attempt stores under a name of its own, and only the one that Spark accepts is ever read.
 */
final class ReplicatedRdd[T: ClassTag] private (owner: SparkContext) extends RDD[T](owner, Nil) {
  @transient private var stored: Array[ReplicatedRdd.Stored] = _

  def rows: Long = stored.map(_.rows).sum

  /** What one copy takes, in memory or on disk. */
  def bytes: Long = stored.map(_.bytes).sum

  /** How many rows were sent to a second executor. */
  def copiedRows: Long = stored.filter(_.isCopied).map(_.rows).sum

  /** Whether no second executor took some partition. In local mode there is no executor to lose. */
  def lacksACopy: Boolean = !context.isLocal && !stored.forall(_.isCopied)

  /** Whether every copy of some partition is gone. */
  def isLost: Boolean = StoredBlocks.isAnyLost(stored.map(_.block).toSeq)

  override protected def getPartitions: Array[Partition] = stored.toArray

  override protected def getPreferredLocations(partition: Partition): Seq[String] =
    Seq(stored(partition.index).location)

  override def compute(partition: Partition, task: TaskContext): Iterator[T] = {
    val block = StoredBlocks.get[T](partition.asInstanceOf[ReplicatedRdd.Stored].block).getOrElse {
      throw new CodedException(
        ErrorCode.WORKERS_LOST,
        "Every copy was lost of rows that this query had stored, such as those of a LIMIT or a stage. Run it again.")
    }
    new InterruptibleIterator(task, block)
  }
}

object ReplicatedRdd {
  val OneCopyWarning: String = "Rows that cannot be computed again are stored on only one executor, since no other " +
    "took a copy. The query fails if that executor is lost."

  private val log = LoggerFactory.getLogger(classOf[ReplicatedRdd[_]])
  private val LongestRetrying = 10.seconds
  private val RetryMillis = 200L

  private final case class Stored(
      index: Int,
      block: RDDBlockId,
      location: String,
      rows: Long,
      bytes: Long,
      isCopied: Boolean)
      extends Partition

  /** Those that the RDD is computed from. */
  def under(rdd: RDD[_]): Seq[ReplicatedRdd[_]] = Lineage.of(rdd).collect { case stored: ReplicatedRdd[_] => stored }

  /**
   * Computes the batches of rows now.
   *
   * @param own is given the result first, and may unpersist it. Otherwise the rows stay for as long as anybody has the result
   */
  def of[T: ClassTag](batches: RDD[T], own: RDD[_] => Unit)(rowsIn: T => Int): ReplicatedRdd[T] = {
    val context = batches.context
    val replicated = new ReplicatedRdd[T](context)
    StoredBlocks.removeWhenUnreachable(replicated)
    own(replicated)
    replicated.stored = context.runJob(batches, store(replicated.id, !context.isLocal, rowsIn) _)
    if (replicated.lacksACopy) log.warn(OneCopyWarning)
    replicated
  }

  private def store[T: ClassTag](rdd: Int, twice: Boolean, rowsIn: T => Int)(
      task: TaskContext,
      batches: Iterator[T]) = {
    val block = RDDBlockId(rdd, task.taskAttemptId().toInt & Int.MaxValue)
    var rows = 0L
    val bytes = StoredBlocks.put(block, batches.tapEach(rows += rowsIn(_)))
    Stored(task.partitionId(), block, StoredBlocks.here, rows, bytes, isCopied = twice && copyToPeer(block))
  }

  /** A peer may be just coming or going, so a copy that fails is tried again for a while. Tells whether one succeeded. */
  private def copyToPeer(block: RDDBlockId): Boolean = {
    val giveUp = LongestRetrying.fromNow
    @tailrec def attempt(): Boolean =
      if (StoredBlocks.copyToPeer(block)) true
      else if (!StoredBlocks.hasPeers || giveUp.isOverdue()) false
      else {
        Thread.sleep(RetryMillis)
        attempt()
      }
    attempt()
  }
}
