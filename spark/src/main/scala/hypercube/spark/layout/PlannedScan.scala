package hypercube.spark.layout

import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.vectorized.ColumnarBatch

/**
 * Spark's plan for some columns of an input.
 *
 * @param columnar the scan at the plan's foot and the columns' places in it, if its batches may stand for the plan's rows
 */
private[spark] final class PlannedScan(plan: SparkPlan, columnar: Option[(SparkPlan, Seq[Int])]) {
  def isColumnar: Boolean = columnar.isDefined

  def rows(): RDD[InternalRow] = plan.execute()

  def batches(): RDD[ColumnarBatch] = {
    val (scan, ordinals) = columnar.get
    scan.executeColumnar().map(all => new ColumnarBatch(ordinals.map(all.column).toArray, all.numRows))
  }
}
