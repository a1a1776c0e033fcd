package hypercube.spark.exec.cell

import scala.util.Try

import hypercube.core.tile.TileBlock
import hypercube.spark.exec.grid.JoinTask
import hypercube.spark.runtime.{DriverRequest, ExecutorRuntime, MessageSerializer, TaskPlace}
import hypercube.spark.runtime.codegen.InputEvaluationException
import org.apache.spark.TaskContext
import org.apache.spark.sql.hypercube.SparkSchedulerState

/**
 * Where the rows of one input of a single cell are charged, or those of a scan that one task gathers outside any cell.
 *
 * @param execution None outside a cell, where all tasks count as one reader
 * @param mayBeLost whether an executor keeps what it has fetched, so that it can make a discarded output again
 * @param input tells the cell's inputs apart
 * @param rows how many one fetch brings
 */
final case class CellAccount(
    ledger: Int,
    execution: Option[CellAccount.Execution],
    mayBeLost: Boolean,
    input: Int,
    rows: Long) {

  def isOfACell: Boolean = execution.isDefined

  /** Ends the task if the cell's last affordable fetch had better go to another executor. */
  def declineIfUnsafe(task: TaskContext): Unit =
    askOrDecline(task, DriverRequest.PlaceCell(TaskPlace.of(task), readerOf(task)))

  /**
   * The blocks that this executor has kept, or else those of a fetch, which is charged first. If the cell cannot afford
   * that, the task is ended in favour of an executor that has the blocks, or fails if there is none.
   */
  def keptOr(task: TaskContext)(fetch: => Seq[TileBlock]): Seq[TileBlock] = {
    val store = Option.when(mayBeLost || execution.exists(_.isReadAsRdd))(ExecutorRuntime.here.round(ledger).cellInputs)
    store.fold(readOrFetch(task, store)(fetch))(_.inTurn(input, task)(readOrFetch(task, store)(fetch)))
  }

  private def readOrFetch(task: TaskContext, store: Option[CellInputStore])(
      fetch: => Seq[TileBlock]): Seq[TileBlock] = {
    val runtime = ExecutorRuntime.here
    val place = TaskPlace.of(task)
    val reader = readerOf(task)
    val kept = store.flatMap(_.get(input))
    if (kept.isEmpty) askOrDecline(task, DriverRequest.ChargeSurvivors(place, input, rows, reader))
    // A task's own error is likely to come again, so it gets only the attempts that the estimate pays for.
    task.addTaskFailureListener { (_: TaskContext, cause: Throwable) =>
      if (!SparkSchedulerState.isBlameless(cause)) {
        store.foreach(_.remove(input))
        val isInTheData = InputEvaluationException.unapply(cause)
        val failed = DriverRequest.CellFailed(place.executor, reader, MessageSerializer.write(cause), isInTheData)
        Try(runtime.ask[Any](ledger, failed))
      }
      ()
    }
    kept.getOrElse {
      val blocks = fetch
      val isKept = store.exists(_.put(input, blocks))
      runtime.ask[Any](
        ledger,
        DriverRequest.CellFetched(input, blocks.map(_.header.length.toLong).sum, place.executor, isKept))
      blocks
    }
  }

  private def readerOf(task: TaskContext): Long = execution.fold(0L)(own => JoinTask.reader(task, own.id))

  private def askOrDecline(task: TaskContext, request: DriverRequest): Unit =
    if (!ExecutorRuntime.here.ask[Boolean](ledger, request)) SparkSchedulerState.decline(task)
}

object CellAccount {

  /** The SQL query that began a cell's join, if one did. Spark Connect plans before its query has an id. */
  final class Execution extends Serializable {
    @volatile var id: Option[String] = None

    /** Whether a program has the cell's output, and so may read it many times. */
    @volatile var isReadAsRdd: Boolean = false
  }

  /** Stands for all the small tables that the cell's task reads whole. */
  val UnreducedInput: Int = -1
}
