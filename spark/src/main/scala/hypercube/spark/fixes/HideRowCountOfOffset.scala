package hypercube.spark.fixes

import hypercube.spark.recognise.OptimizerBarrier
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule

/**
 * Keeps adaptive execution from believing that an OFFSET leaves no rows.
 *
 * That is Spark's estimate wherever it cannot count the input. Until the stage has run, adaptive execution takes the
 * estimate for an upper bound, and removes any LIMIT, sort or DISTINCT above it as needless.
 */
private object HideRowCountOfOffset extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (SparkFixesExtension.appliesTo(plan) && conf.adaptiveExecutionEnabled) hiddenBelow(plan) else plan

  private def hidden(plan: LogicalPlan): LogicalPlan =
    if (isOffset(plan)) OptimizerBarrier(hiddenBelow(plan)) else hiddenBelow(plan)

  /** An OFFSET and the limits right above it stay together, since Spark plans them as one. */
  private def hiddenBelow(plan: LogicalPlan): LogicalPlan =
    if (plan.isInstanceOf[OptimizerBarrier] || plan.children.exists(isOffset) && isLimit(plan))
      plan.mapChildren(hiddenBelow)
    else plan.mapChildren(hidden)

  private def isOffset(plan: LogicalPlan): Boolean =
    plan.isInstanceOf[Offset] || isLimit(plan) && isOffset(plan.children.head)

  private def isLimit(plan: LogicalPlan): Boolean = plan.isInstanceOf[GlobalLimit] || plan.isInstanceOf[LocalLimit]
}
