package hypercube.spark.foreign

import hypercube.spark.layout.{InputScans, PlannedScan}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{And, Attribute}
import org.apache.spark.sql.catalyst.planning.PhysicalOperation
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.execution.{FilterExec, LeafExecNode, ProjectExec, SparkPlan, SparkStrategy}
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2ScanRelation
import org.apache.spark.sql.vectorized.ColumnarBatch

/** Runs the format's own plan for a scan. It is a leaf, so that no rule takes a filter of deleted rows for a mere hint. */
private final case class PinnedScanExec(output: Seq[Attribute], @transient scan: PinnedScan) extends LeafExecNode {
  @transient private lazy val planned: PlannedScan =
    scan.table.reader.run(InputScans.planned(_, scan.table.source, scan.columns, scan.hints.reduceOption(And)))

  override lazy val supportsColumnar: Boolean = planned.isColumnar

  override def simpleString(maxFields: Int): String =
    s"PinnedScan ${output.mkString("[", ", ", "]")} ${scan.description}"

  override protected def doExecute(): RDD[InternalRow] = scan.table.reader.run(_ => planned.rows())

  override protected def doExecuteColumnar(): RDD[ColumnarBatch] = scan.table.reader.run(_ => planned.batches())
}

/** Spark plans a scan together with the filters and the projection above it, so this must too. */
private object PlanPinnedScans extends SparkStrategy {
  override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
    case PhysicalOperation(columns, filters, DataSourceV2ScanRelation(_, scan: PinnedScan, output, _, _)) =>
      val rows: SparkPlan = PinnedScanExec(output, scan)
      Seq(ProjectExec(columns, filters.reduceOption(And).foldRight(rows)(FilterExec)))
    case _ => Nil
  }
}
