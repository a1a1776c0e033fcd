package hypercube.spark.batch

import java.util.concurrent.{CancellationException, CompletableFuture}

import scala.collection.mutable

import hypercube.core.cache.AccountedCache
import hypercube.core.tile.ColumnarRows
import hypercube.spark.scope.ReplicatedRdd

/**
 * Rows that a query has computed, as one more table of a layout. It is laid out in whichever generation asks for it, and
 * dropped whenever nobody has a lease on it.
 *
 * @param rows cannot change, and can be read without a task. So the table is the same in each generation
 */
private final class TemporaryTable(
    val layout: ClusterLayout,
    val copies: TableCopies,
    val rows: ReplicatedRdd[ColumnarRows])
    extends AccountedCache.Item {
  private val cache = layout.cache
  private val added = mutable.Map.empty[LayoutGeneration, (Int, CompletableFuture[AddedTable])]

  def lease(): AccountedCache.Lease = cache.lease(this)

  /** Starts to lay it out there if need be. Somebody must have a lease on it. */
  def on(generation: LayoutGeneration): CompletableFuture[AddedTable] = synchronized {
    added.filterInPlace { case (known, (_, table)) => !known.isLost && !table.isCompletedExceptionally }
    if (!cache.isLeased(this))
      CompletableFuture.failedFuture[AddedTable](new CancellationException("The query has ended"))
    else added.getOrElseUpdate(generation, generation.add(copies, rows))._2
  }.thenApply { table =>
    cache.charge(this, table.heapBytes)
    table
  }

  override def isWorthKeeping: Boolean = false

  override def evicted(): Unit = synchronized {
    if (cache.holds(this)) Nil else added.toSeq.tapEach(added -= _._1)
  }.foreach { case (generation, (id, table)) =>
    // A table that is still being laid out is dropped by its failure.
    if (!table.cancel(false)) generation.drop(id)
  }
}
