package hypercube.spark.logical

import org.apache.spark.sql.catalyst.expressions.{Attribute, ExpressionSet, SubqueryExpression}
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, UnaryNode}
import org.apache.spark.sql.execution.{SparkPlan, SparkStrategy}

/**
 * Gives its child's rows, and leaves no trace in the physical plan. Spark does not know the operator, so it pushes no
 * filter or computed column through it, and estimates no row count for it. Unread columns are still pruned.
 */
final case class OptimizerBarrier(child: LogicalPlan) extends UnaryNode {
  override def output: Seq[Attribute] = child.output

  /** A union above it would fail on a constraint that has a correlated subquery. */
  override protected lazy val validConstraints: ExpressionSet =
    child.constraints.filterNot(SubqueryExpression.hasCorrelatedSubquery)

  override protected def withNewChildInternal(other: LogicalPlan): LogicalPlan = copy(child = other)
}

private[spark] object PlanOptimizerBarriers extends SparkStrategy {
  override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
    case OptimizerBarrier(child) => Seq(planLater(child))
    case _ => Nil
  }
}
