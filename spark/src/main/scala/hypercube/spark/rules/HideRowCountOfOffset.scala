package hypercube.spark.rules

import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.{SparkPlan, SparkStrategy}

/**
 * Keeps adaptive execution from believing that an OFFSET leaves no rows.
 *
 * That is Spark's estimate wherever it cannot count the input. Until the stage has run, adaptive execution takes the
 * estimate for an upper bound, and removes any LIMIT, sort or DISTINCT above it as needless.
 */
private[spark] object HideRowCountOfOffset extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (RecogniseMultiJoins.appliesTo(plan) && conf.adaptiveExecutionEnabled) hiddenBelow(plan) else plan

  private def hidden(plan: LogicalPlan): LogicalPlan =
    if (isOffset(plan)) UnknownRowCount(hiddenBelow(plan)) else hiddenBelow(plan)

  /** An OFFSET and the limits right above it stay together, since Spark plans them as one. */
  private def hiddenBelow(plan: LogicalPlan): LogicalPlan =
    if (plan.isInstanceOf[UnknownRowCount] || plan.children.exists(isOffset) && isLimit(plan))
      plan.mapChildren(hiddenBelow)
    else plan.mapChildren(hidden)

  private def isOffset(plan: LogicalPlan): Boolean =
    plan.isInstanceOf[Offset] || isLimit(plan) && isOffset(plan.children.head)

  private def isLimit(plan: LogicalPlan): Boolean = plan.isInstanceOf[GlobalLimit] || plan.isInstanceOf[LocalLimit]
}

/** Gives its child's rows. Spark estimates no row count for an operator that it does not know. */
private final case class UnknownRowCount(child: LogicalPlan) extends UnaryNode {
  override def output: Seq[Attribute] = child.output

  override protected def withNewChildInternal(other: LogicalPlan): LogicalPlan = copy(child = other)
}

private[spark] object PlanUnknownRowCount extends SparkStrategy {
  override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
    case UnknownRowCount(child) => Seq(planLater(child))
    case _ => Nil
  }
}
