package hypercube.spark.layout.reduction

import java.util.concurrent.ExecutionException

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import hypercube.core.layout.{LocalLayout, TableSample}
import hypercube.spark.layout.{
  ClusterLayout,
  FixedPlacement,
  LaidOutTable,
  LayoutDefinition,
  LayoutDesigner,
  LayoutGeneration,
  MiscountedRowsException,
  TableCensus,
  TableCopies,
  TemporaryTable
}
import hypercube.spark.ledger.QueryListener
import hypercube.spark.logical.{SharedSubplan, TableSnapshot}
import hypercube.spark.logical.scans.{OpenedPlan, ScanGraph}
import hypercube.spark.runtime.scope.{QueryScope, ScratchLease}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan

/**
 * The tables that one reduction reads: those of a layout, then the rows appended to them, and then those that its query has computed.
 *
 * @param summaries by table
 * @param notes tell the query's reader what was laid out for it, and what was not
 */
private[spark] final case class QueryTables(
    definition: LayoutDefinition,
    summaries: Seq[LocalLayout.TableSummary],
    temporary: Seq[TemporaryTable],
    notes: Seq[String],
    hasStageInPlace: Boolean)

private[spark] object QueryTables {

  /** An input is small beside one that has so many times its rows. */
  private val SmallInputsInALarge = 4

  /** Each subquery has a reduction of its own, and several may read the same rows. */
  private val laidOut = mutable.WeakHashMap.empty[SharedSubplan, List[TemporaryTable]]

  /**
   * Computes the plan's inputs that a link can reach, and lays them out until the query ends. Those that find no room, in memory
   * or on disk, are left out, and so are read whole.
   *
   * Laying a row out costs more than joining it once. So a large stage stays where it was computed if the query has at most
   * one other large input, and thus no path of joins that a reduction could cut short.
   *
   * @param fewRows a stage of no more is always laid out
   */
  def of(
      opened: LogicalPlan,
      graph: ScanGraph,
      appended: Seq[TemporaryTable],
      layout: ClusterLayout,
      generation: LayoutGeneration,
      scope: QueryScope,
      listener: QueryListener,
      fewRows: Long): QueryTables = {
    def stageOf(table: TableSnapshot) = OpenedPlan.scansOf(opened).find(_.table == table).flatMap(_.computed)
    val wanted = LayoutDesigner.temporaryCopies(graph, layout.definition).map(own => stageOf(own.table).get -> own)
    val counted = wanted.map { case (stage, own) => own.table -> stage.rows(listener).rows }.toMap
    val sizes = graph.atoms.map(_.read.table).map(table => counted.getOrElse(table, table.rows))
    val (staying, moving) = wanted.partition { case (stage, own) =>
      stage.readers.isDefined && counted(own.table) > fewRows && sizes.count(
        _ > counted(own.table) / SmallInputsInALarge) <= 2 &&
      sizes.max < SmallInputsInALarge * counted(own.table)
    }
    staying.foreach(_._1.keepInPlace())
    val notes = staying.map { case (_, own) => f"${counted(own.table)}%,d computed rows are joined where they lie." }
    val own = QueryTables(layout.definition, generation.tables, Nil, notes, staying.nonEmpty)
    val known = appended ++ laidOut.synchronized(moving.flatMap(own => laidOut.getOrElse(own._1, Nil)))
    lazy val placement = known
      .find(_.layout eq layout)
      .map(_.placement)
      .orElse(layout.placements.of(scope))
      .getOrElse(FixedPlacement.of(generation.executors, generation.advisedAssignment))
    val computed = moving.iterator.map { case (stage, copies) => temporary(stage, copies, layout, placement, listener) }
    (appended.iterator ++ computed).foldLeft(own) { (tables, table) =>
      val kind = if (table.copies.table.isComputed) "computed" else "appended"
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
            tables.notes :+ f"${added.summary.rows}%,d $kind rows are laid out as a table, in ${added.memoryBytes}%,d bytes.",
            tables.hasStageInPlace
          )
        case Left(reason) =>
          tables.copy(notes = tables.notes :+ f"${table.copies.table.rows}%,d $kind rows are read whole: $reason.")
      }
    }
  }

  private def temporary(
      shared: SharedSubplan,
      wanted: TableCopies,
      layout: ClusterLayout,
      placement: FixedPlacement,
      listener: QueryListener) = {
    val rows = shared.rows(listener)
    val copies = wanted.copy(table = TableSnapshot(wanted.table.id, rows.rows)(wanted.table.columns, None))
    laidOut.synchronized {
      val known = laidOut.getOrElse(shared, Nil)
      known.find(table => (table.placement eq placement) && table.copies.serves(copies)).getOrElse {
        listener.ledger.holdToLimit(rows.rows * copies.keys.size)
        laidOut(shared) = new TemporaryTable(layout, copies, rows, placement, shared.lineage) :: known
        laidOut(shared).head
      }
    }
  }

  /** A wrong count or the loss of the layout is thrown. Any other failure is the reason for doing without the table. */
  private def layOut(table: TemporaryTable, generation: LayoutGeneration, listener: QueryListener) =
    try {
      val added = table.on(generation).get()
      added.reportTo(listener)
      Right(added)
    } catch {
      case failed: ExecutionException if !Reduction.isLoss(failed.getCause) =>
        failed.getCause match {
          case miscounted: MiscountedRowsException => throw miscounted
          case other => Left(other.getMessage)
        }
    }
}
