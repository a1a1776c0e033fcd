package hypercube.spark.exec

import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Expression
import org.apache.spark.sql.catalyst.optimizer.BuildSide
import org.apache.spark.sql.catalyst.plans.JoinType
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.joins.BroadcastNestedLoopJoinExec

/**
 * Spark's nested loop, where it reads its streamed input a second time to find the broadcast rows that have no partner.
 * [[CountOtherRows]] charges the query for the first reading, and this for the second.
 */
private[spark] final class CountedLoopExec(
    first: SparkPlan,
    second: SparkPlan,
    side: BuildSide,
    kind: JoinType,
    test: Option[Expression])
    extends BroadcastNestedLoopJoinExec(first, second, side, kind, test) {
  override def nodeName: String = "BroadcastNestedLoopJoin"

  /** Spark would not replace an operator by an equal one. */
  override def canEqual(other: Any): Boolean = other.isInstanceOf[CountedLoopExec]

  override def equals(other: Any): Boolean = canEqual(other) && super.equals(other)

  override protected def withNewChildrenInternal(newLeft: SparkPlan, newRight: SparkPlan): BroadcastNestedLoopJoinExec =
    new CountedLoopExec(newLeft, newRight, buildSide, joinType, condition)

  override protected def doExecute(): RDD[InternalRow] = {
    FurtherFetches.charge(this)
    super.doExecute()
  }
}
