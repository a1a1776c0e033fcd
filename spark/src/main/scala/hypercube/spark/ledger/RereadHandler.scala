package hypercube.spark.ledger

import java.util.concurrent.{CompletableFuture, TimeUnit}

import scala.collection.mutable
import scala.jdk.FutureConverters._

import hypercube.spark.runtime.{DriverRequest, RequestHandler, TaskPlace}
import org.apache.spark.sql.hypercube.SparkSchedulerState
import org.apache.spark.storage.RDDBlockId

/**
 * Tells each reader of a partition of a query's result how to get it, so that the query fetches its inputs twice at most. The
 * first reader computes the partition, the second computes and stores it, and all others read what is stored.
 *
 * @param keepsInputs whether the first reader's executor can compute the partition again without fetching anything
 */
private[spark] final class RereadHandler(rdd: Int, keepsInputs: Boolean, ledger: RowLedger, tasks: SparkSchedulerState)
    extends RequestHandler {
  import RereadHandler._

  private val firstReaders: mutable.Map[Int, String] = mutable.Map.empty
  private val copies: mutable.Map[Int, Copy] = mutable.Map.empty
  private var blocks: Int = 0

  override def answer(request: DriverRequest): Any = request match {
    case DriverRequest.ReadResult(task, partition, missed) =>
      val abandoned = synchronized(copies.get(partition)).filter(copy =>
        missed.contains(copy.block) || !copy.stored.isDone && tasks.ended(Seq(copy.task)).nonEmpty)
      synchronized {
        if (abandoned.exists(copies.get(partition).contains)) copies -= partition
        wayFor(task, partition)
      }
    case DriverRequest.ResultStored(partition, block, fetchedRows) =>
      ledger.moved(fetchedRows)
      synchronized(copies.get(partition)).filter(_.block == block).foreach(_.stored.complete(Read(block)))
    case other => throw new IllegalArgumentException(s"$other is not about a query's result")
  }

  /** The run has ended. Returns whether any executor may have a block to delete. */
  def reset(): Boolean = synchronized {
    firstReaders.clear()
    copies.clear()
    blocks > 0
  }

  private def wayFor(task: TaskPlace, partition: Int): Any =
    (firstReaders.get(partition), copies.get(partition)) match {
      case (_, Some(copy)) =>
        copy.stored.copy().completeOnTimeout(AskAgain, PatienceMillis, TimeUnit.MILLISECONDS).asScala
      case (Some(first), None) if !keepsInputs || first != task.executor =>
        blocks += 1
        copies(partition) = Copy(task.id, RDDBlockId(rdd, blocks), new CompletableFuture)
        Store(copies(partition).block)
      case _ =>
        firstReaders(partition) = task.executor
        Compute
    }
}

private[spark] object RereadHandler {
  sealed trait Way extends Serializable
  case object Compute extends Way
  final case class Store(block: RDDBlockId) extends Way
  final case class Read(block: RDDBlockId) extends Way

  /** Another task is still storing the partition, unless it has failed. */
  case object AskAgain extends Way

  private val PatienceMillis: Long = 500

  private final case class Copy(task: Long, block: RDDBlockId, stored: CompletableFuture[Way])
}
