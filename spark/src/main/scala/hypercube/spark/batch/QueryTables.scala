package hypercube.spark.batch

import java.util.concurrent.ExecutionException

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import hypercube.core.layout.{LocalLayout, TableSample}
import hypercube.spark.driver.QueryListener
import hypercube.spark.recognise.{SharedSubplan, TableSnapshot}
import hypercube.spark.recognise.scans.{OpenedPlan, ScanGraph}
import hypercube.spark.scope.{QueryScope, ScratchLease}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan

/**
 * The tables that one reduction reads: those of a layout, and then those that its query has computed.
 *
 * @param summaries by table
 * @param notes tell the query's reader what was laid out for it, and what was not
 */
private final case class QueryTables(
    definition: LayoutDefinition,
    summaries: Seq[LocalLayout.TableSummary],
    temporary: Seq[TemporaryTable],
    notes: Seq[String])

private object QueryTables {

  /** Each subquery has a reduction of its own, and several may read the same rows. */
  private val laidOut = mutable.WeakHashMap.empty[SharedSubplan, List[TemporaryTable]]

  /**
   * Computes the plan's inputs that a link can reach, and lays them out until the query ends. Those that find no room, in memory
   * or on disk, are left out, and so are read whole.
   */
  def of(
      opened: LogicalPlan,
      graph: ScanGraph,
      layout: ClusterLayout,
      generation: LayoutGeneration,
      scope: QueryScope,
      listener: QueryListener): QueryTables = {
    val own = QueryTables(layout.definition, generation.tables, Nil, Nil)
    LayoutDesigner.temporaryCopies(graph, layout.definition).foldLeft(own) { (tables, wanted) =>
      val shared = OpenedPlan.scansOf(opened).find(_.table == wanted.table).get.computed.get
      val table = temporary(shared, wanted, layout, listener)
      val (use, lease) = (table.use(), new ScratchLease)
      lease.onRelease(use.close())
      scope.root.hold(lease)
      layOut(table, generation, listener) match {
        case Right(added) =>
          val sample = TableSample.of(added.sample, Seq.empty[Array[Long]].asJava)
          val laidOut = LaidOutTable(table.copies, table.rows, sample, TableCensus.Empty)
          QueryTables(
            tables.definition.copy(tables = tables.definition.tables :+ laidOut),
            tables.summaries :+ added.summary,
            tables.temporary :+ table,
            tables.notes :+ f"${added.summary.rows}%,d computed rows are laid out as a table, in ${added.memoryBytes}%,d bytes."
          )
        case Left(reason) =>
          tables.copy(notes = tables.notes :+ f"${table.copies.table.rows}%,d computed rows are read whole: $reason.")
      }
    }
  }

  private def temporary(shared: SharedSubplan, wanted: TableCopies, layout: ClusterLayout, listener: QueryListener) = {
    val rows = shared.rows(listener)
    val copies = wanted.copy(table = TableSnapshot(wanted.table.id, rows.rows)(wanted.table.columns, None))
    laidOut.synchronized {
      val known = laidOut.getOrElse(shared, Nil)
      known.find(table => (table.layout eq layout) && table.copies.serves(copies)).getOrElse {
        listener.limit.charge(rows.rows * copies.keys.size)
        laidOut(shared) = new TemporaryTable(layout, copies, rows) :: known
        laidOut(shared).head
      }
    }
  }

  /** The loss of the layout is thrown, and any other failure is the reason for doing without the table. */
  private def layOut(table: TemporaryTable, generation: LayoutGeneration, listener: QueryListener) =
    try {
      val added = table.on(generation).get()
      added.reportTo(listener)
      Right(added)
    } catch {
      case failed: ExecutionException if !Reduction.isLoss(failed.getCause) => Left(failed.getCause.getMessage)
    }
}
