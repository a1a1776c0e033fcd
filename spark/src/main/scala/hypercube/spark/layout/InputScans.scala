package hypercube.spark.layout

import hypercube.core.tile.ColumnarRows
import hypercube.spark.logical.{FlattenedJoins, TableSnapshot}
import hypercube.spark.runtime.codegen.ColumnPacker
import hypercube.spark.runtime.columnar.BatchRows
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.expressions.{Attribute, Expression}
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution._
import org.apache.spark.sql.hypercube.PlanInternals
import org.apache.spark.sql.types.StringType

/** Plans the scan of a join's input with Spark, and converts its rows to the core's columns. */
private[spark] object InputScans {

  /** Gives at least the rows that pass the hint. A columnar scan goes straight into columns, with no row between. */
  def rows(
      session: SparkSession,
      base: LogicalPlan,
      columns: Seq[Attribute],
      hint: Option[Expression]): RDD[ColumnarRows] = {
    val scan = planned(session, base, columns, hint)
    val types = columns.map(_.dataType)
    // Packing a string costs more than testing it, so on a site's own tables Spark's filter goes first.
    val filtersText = hint
      .filter(FlattenedJoins.cannotFail)
      .exists(_.references.exists(_.dataType.isInstanceOf[StringType])) && TableSnapshot.of(base).isEmpty
    if (scan.isColumnar && !filtersText) scan.batches().mapPartitions(ColumnPacker.ofBatches(_, types))
    else BatchRows.chunksOf(scan.rows(), types)
  }

  def planned(
      session: SparkSession,
      base: LogicalPlan,
      columns: Seq[Attribute],
      hint: Option[Expression]): PlannedScan = {
    def planned(input: LogicalPlan) = PlanInternals.resume(session, Project(columns, input)).executedPlan
    // The hint need not be applied, but a table's format may add a filter that must be, as for its deleted rows.
    lazy val filtersOnlyByHint =
      hint.isDefined && (TableSnapshot.of(base).isDefined || columnarScan(planned(base), skipsFilters = false).nonEmpty)
    val plan = planned(hint.foldRight(base)(Filter))
    val scan = Some(plan).filter(_ => base.children.isEmpty).flatMap(columnarScan(_, filtersOnlyByHint))
    val placed = scan.map(found => (found, columns.map(column => found.output.indexWhere(_.exprId == column.exprId))))
    new PlannedScan(plan, placed.filterNot { case (_, ordinals) => ordinals.contains(-1) })
  }

  private def columnarScan(plan: SparkPlan, skipsFilters: => Boolean): Option[SparkPlan] = plan match {
    case _: WholeStageCodegenExec | _: InputAdapter | _: ProjectExec | _: ColumnarToRowExec =>
      columnarScan(plan.children.head, skipsFilters)
    case filter: FilterExec => columnarScan(filter.child, skipsFilters).filter(_ => skipsFilters)
    case leaf => Some(leaf).filter(_.children.isEmpty).filter(_.supportsColumnar)
  }
}
