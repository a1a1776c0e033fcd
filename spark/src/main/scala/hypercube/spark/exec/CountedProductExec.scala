package hypercube.spark.exec

import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Expression
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.joins.CartesianProductExec

/**
 * Spark's Cartesian product, which fetches each shuffled partition once for every partition of the other input.
 * [[CountOtherRows]] charges the query for the first fetch. This charges it for the others, since only the inputs' RDDs
 * tell how many partitions there are.
 */
private[spark] final class CountedProductExec(first: SparkPlan, second: SparkPlan, test: Option[Expression])
    extends CartesianProductExec(first, second, test) {
  override def nodeName: String = "CartesianProduct"

  /** Spark would not replace an operator by an equal one. */
  override def canEqual(other: Any): Boolean = other.isInstanceOf[CountedProductExec]

  override def equals(other: Any): Boolean = canEqual(other) && super.equals(other)

  override protected def withNewChildrenInternal(newLeft: SparkPlan, newRight: SparkPlan): CartesianProductExec =
    new CountedProductExec(newLeft, newRight, condition)

  override protected def doExecute(): RDD[InternalRow] = {
    val pairs = super.doExecute()
    FurtherFetches.charge(this)
    pairs
  }
}
