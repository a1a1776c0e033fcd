package hypercube.spark.ledger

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
 * Rows that are sent on as soon as their task has computed them all, and so cannot be held against the query's limit sooner.
 * Each task asks for a grant when it comes to their end.
 *
 * @param handler lives as long as this does
 */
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

private[spark] object ChargedRdd {

  /**
   * @param copies how often each row will then move
   * @param mostRows a task sends no more, and charges them as soon as it has so many
   */
  def of[T: ClassTag](ledger: RowLedger, items: RDD[T], copies: Int, mostRows: Long = Long.MaxValue)(
      rowsIn: T => Int): RDD[T] =
    if (!ledger.hasLimit || copies == 0) items
    else {
      val runtime = DriverRuntime.of(items.context)
      val account = runtime.scheduler.newShuffleId()
      val handler = new Charges(ledger, Work.SentByTasks(account), copies)
      runtime.open(account, handler)
      new ChargedRdd(items, rowsIn, mostRows, account, handler)
    }

  /** For rows that are stored where they are computed, and on a second executor if there can be one. */
  def forStoring(ledger: RowLedger, chunks: RDD[ColumnarRows]): RDD[ColumnarRows] =
    of(ledger, chunks, if (ClusterModel.of(chunks.context).canLoseExecutors) 1 else 0)(_.size)

  private final class Charges(ledger: RowLedger, work: Work, copies: Int) extends RequestHandler {
    override def answer(request: DriverRequest): Any = request match {
      case DriverRequest.ChargeRows(partition, rows) =>
        try ledger.grant(work, Seq(partition), rows * copies, FetchReason.Planned)
        catch {
          case NonFatal(refusal) =>
            FailureReply(MessageSerializer.write(new CodedException(ErrorCode.CANCELLED, refusal.getMessage)))
        }
      case other => throw new IllegalArgumentException(s"$other is not for a limit on rows")
    }
  }
}
