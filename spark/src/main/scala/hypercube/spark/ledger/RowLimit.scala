package hypercube.spark.ledger

import java.util.concurrent.atomic.AtomicLong

import scala.collection.mutable
import scala.reflect.ClassTag
import scala.util.control.NonFatal

import hypercube.core.error.{CodedException, ErrorCode}
import hypercube.core.tile.ColumnarRows
import hypercube.spark.runtime.{
  ClusterModel,
  DriverRequest,
  DriverRuntime,
  ExecutorRuntime,
  FailureReply,
  MessageSerializer,
  RequestHandler
}
import org.apache.spark.{Partition, TaskContext}
import org.apache.spark.rdd.RDD

/**
 * Holds all the rows that a query has moved, or is about to move, against a limit. Whatever moves rows charges them first,
 * once they have been counted. A bound is never charged, so a loose one refuses nobody.
 *
 * @param refuse is given the total that would pass the limit. It must stop the query, and throw
 */
private[spark] final class RowLimit(limitRows: Long, refuse: Long => Unit) {
  private val chargedRows = new AtomicLong

  def isSet: Boolean = limitRows < Long.MaxValue

  def charge(rows: Long): Unit = {
    val total = chargedRows.addAndGet(rows)
    if (total > limitRows) refuse(total)
  }

  /**
   * For rows that are sent on as soon as their task has computed them all, and so cannot be counted sooner. Each task
   * charges its own when it comes to their end.
   *
   * @param copies how often each row will then move
   * @param mostRows a task sends no more, and charges them as soon as it has so many
   */
  def chargedByTasks[T: ClassTag](items: RDD[T], copies: Int, mostRows: Long = Long.MaxValue)(
      rowsIn: T => Int): RDD[T] =
    if (!isSet || copies == 0) items
    else {
      val runtime = DriverRuntime.of(items.context)
      val (account, handler) = (runtime.scheduler.newShuffleId(), new Charges(copies))
      runtime.open(account, handler)
      new RowLimit.ChargedRdd(items, rowsIn, mostRows, account, handler)
    }

  /** For rows that are stored where they are computed, and on a second executor if there can be one. */
  def chargedForStoring(chunks: RDD[ColumnarRows]): RDD[ColumnarRows] =
    chargedByTasks(chunks, if (ClusterModel.of(chunks.context).canLoseExecutors) 1 else 0)(_.size)

  /** A task that is run again after a fault is not charged again. */
  private final class Charges(copies: Int) extends RequestHandler {
    private val partitions = mutable.BitSet.empty

    override def answer(request: DriverRequest): Any = request match {
      case DriverRequest.ChargeRows(partition, rows) =>
        try charge(if (synchronized(partitions.add(partition))) rows * copies else 0)
        catch {
          case NonFatal(refusal) =>
            FailureReply(MessageSerializer.write(new CodedException(ErrorCode.CANCELLED, refusal.getMessage)))
        }
      case other => throw new IllegalArgumentException(s"$other is not for a limit on rows")
    }
  }
}

private[spark] object RowLimit {
  def none: RowLimit = new RowLimit(Long.MaxValue, _ => ())

  /** @param handler lives as long as this does */
  private final class ChargedRdd[T: ClassTag](
      items: RDD[T],
      rowsIn: T => Int,
      mostRows: Long,
      account: Int,
      @transient val handler: RequestHandler)
      extends RDD[T](items) {
    override protected def getPartitions: Array[Partition] = firstParent[T].partitions

    override def compute(partition: Partition, task: TaskContext): Iterator[T] = {
      var rows = 0L
      lazy val charged =
        ExecutorRuntime.here.ask[Any](account, DriverRequest.ChargeRows(partition.index, rows.min(mostRows)))
      firstParent[T].iterator(partition, task).tapEach { item =>
        rows += rowsIn(item)
        if (rows >= mostRows) charged
      } ++ {
        if (rows > 0) charged
        Iterator.empty
      }
    }
  }
}
