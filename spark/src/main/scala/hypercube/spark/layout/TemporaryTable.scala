package hypercube.spark.layout

import java.util.concurrent.{CancellationException, CompletableFuture}

import scala.collection.mutable

import hypercube.core.report.RetryBudgetExhaustedException
import hypercube.core.tile.ColumnarRows
import hypercube.spark.exec.StageLineage
import hypercube.spark.layout.reduction.Reduction
import org.apache.spark.rdd.RDD

/**
 * Rows that a query has computed, or [[AppendedRows]], as one more table of a layout. It is laid out in whichever generation asks for it, and
 * dropped whenever nobody uses it.
 *
 * @param rows cannot change, and can be read without a task. So the table is the same in each generation
 * @param placement that of every reduction that reads it, since it has no spares
 * @param lineage stores the same rows again if those are lost
 */
private[spark] final class TemporaryTable(
    val layout: ClusterLayout,
    val copies: TableCopies,
    val rows: RDD[ColumnarRows],
    private[layout] val placement: FixedPlacement,
    val lineage: Option[StageLineage] = None) {
  private val added = mutable.Map.empty[LayoutGeneration, (Int, CompletableFuture[AddedTable])]
  private var users = 0
  private var hasMoved = false

  /** Each time that it is laid out. */
  def movedRows: Long = copies.table.rows * copies.keys.size

  /** Keeps it from being dropped until the result is closed. */
  def use(): AutoCloseable = {
    synchronized(users += 1)
    () => leave()
  }

  /** Starts to lay it out there if need be. Somebody must be using it. */
  def on(generation: LayoutGeneration): CompletableFuture[AddedTable] = lineage.fold(add(generation)) { stage =>
    val before = stage.restorations
    val first = add(generation)
    // A member that misses the rows fails, and has them computed again.
    first.exceptionallyCompose { failure =>
      if (Reduction.isLoss(failure)) first
      else stage.settled.thenCompose(_ => if (stage.restorations > before) on(generation) else first)
    }
  }

  private def add(generation: LayoutGeneration): CompletableFuture[AddedTable] = synchronized {
    def begin(): (Int, CompletableFuture[AddedTable]) = {
      val payer = lineage.filter(_ => hasMoved)
      payer.foreach(_.charge(movedRows))
      hasMoved = true
      generation.add(copies, rows, placement, isCharged = payer.isDefined)
    }
    added.filterInPlace { case (known, (_, table)) => !known.isLost && !table.isCompletedExceptionally }
    if (users == 0) CompletableFuture.failedFuture(new CancellationException("The query has ended"))
    else
      try added.getOrElseUpdate(generation, begin())._2.copy()
      catch { case refused: RetryBudgetExhaustedException => CompletableFuture.failedFuture(refused) }
  }

  private def leave(): Unit = synchronized {
    users -= 1
    if (users > 0) Nil else added.toSeq.tapEach(added -= _._1)
  }.foreach { case (generation, (id, table)) =>
    // A table that is still being laid out is dropped by its failure.
    if (!table.cancel(false)) generation.drop(id)
  }
}
