package hypercube.spark.batch

import java.util.concurrent.{CancellationException, CompletableFuture}

import scala.collection.mutable

import hypercube.core.tile.ColumnarRows
import hypercube.spark.recognise.StageLineage
import org.apache.spark.rdd.RDD

/**
 * Rows that a query has computed, or [[AppendedRows]], as one more table of a layout. It is laid out in whichever generation asks for it, and
 * dropped whenever nobody uses it.
 *
 * @param rows cannot change, and can be read without a task. So the table is the same in each generation
 * @param lineage gives the same rows if those are lost
 */
private final class TemporaryTable(
    val layout: ClusterLayout,
    val copies: TableCopies,
    val rows: RDD[ColumnarRows],
    lineage: Option[StageLineage] = None) {
  private val added = mutable.Map.empty[LayoutGeneration, (Int, CompletableFuture[AddedTable])]
  private var users = 0

  /** Keeps it from being dropped until the result is closed. */
  def use(): AutoCloseable = {
    synchronized(users += 1)
    () => leave()
  }

  /** Starts to lay it out there if need be. Somebody must be using it. */
  def on(generation: LayoutGeneration): CompletableFuture[AddedTable] =
    lineage.foldLeft(from(rows, generation)) { (first, stage) =>
      first.exceptionallyCompose { failure =>
        if (Reduction.isLoss(failure)) first
        else stage.rows().thenCompose(again => if (again eq rows) first else from(again, generation))
      }
    }

  private def from(source: RDD[ColumnarRows], generation: LayoutGeneration): CompletableFuture[AddedTable] =
    synchronized {
      added.filterInPlace { case (known, (_, table)) => !known.isLost && !table.isCompletedExceptionally }
      if (users == 0) CompletableFuture.failedFuture(new CancellationException("The query has ended"))
      else added.getOrElseUpdate(generation, generation.add(copies, source))._2.copy()
    }

  private def leave(): Unit = synchronized {
    users -= 1
    if (users > 0) Nil else added.toSeq.tapEach(added -= _._1)
  }.foreach { case (generation, (id, table)) =>
    // A table that is still being laid out is dropped by its failure.
    if (!table.cancel(false)) generation.drop(id)
  }
}
