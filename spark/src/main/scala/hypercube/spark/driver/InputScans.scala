package hypercube.spark.driver

import hypercube.core.tile.ColumnarRows
import hypercube.spark.codegen.ColumnPacker
import hypercube.spark.recognise.TableSnapshot
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.expressions.{Attribute, Expression}
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution._
import org.apache.spark.sql.hypercube.PlanInternals
import org.apache.spark.sql.vectorized.ColumnarBatch

/** Plans the scan of a join's input with Spark, and converts its rows to the core's columns. */
private[spark] object InputScans {

  /** Gives at least the rows that pass the hint. A columnar scan goes straight into columns, with no row between. */
  def rows(
      session: SparkSession,
      base: LogicalPlan,
      columns: Seq[Attribute],
      hint: Option[Expression]): RDD[ColumnarRows] = {
    def planned(input: LogicalPlan) = PlanInternals.resume(session, Project(columns, input)).executedPlan
    // The hint need not be applied, but a table's format may add a filter that must be, as for its deleted rows.
    lazy val filtersOnlyByHint =
      hint.isDefined && (TableSnapshot.of(base).isDefined || columnarScan(planned(base), skipsFilters = false).nonEmpty)
    val plan = planned(hint.foldRight(base)(Filter))
    val types = columns.map(_.dataType)
    val scan = Some(plan).filter(_ => base.children.isEmpty).flatMap(columnarScan(_, filtersOnlyByHint))
    scan.map(found => (found, columns.map(column => found.output.indexWhere(_.exprId == column.exprId)))) match {
      case Some((found, ordinals)) if !ordinals.contains(-1) =>
        found.executeColumnar().mapPartitions { batches =>
          ColumnPacker
            .ofBatches(batches.map(all => new ColumnarBatch(ordinals.map(all.column).toArray, all.numRows)), types)
        }
      case _ => plan.execute().mapPartitions(ColumnPacker.ofRows(_, types))
    }
  }

  private def columnarScan(plan: SparkPlan, skipsFilters: => Boolean): Option[SparkPlan] = plan match {
    case _: WholeStageCodegenExec | _: InputAdapter | _: ProjectExec | _: ColumnarToRowExec =>
      columnarScan(plan.children.head, skipsFilters)
    case filter: FilterExec => columnarScan(filter.child, skipsFilters).filter(_ => skipsFilters)
    case leaf => Some(leaf).filter(_.children.isEmpty).filter(_.supportsColumnar)
  }
}
