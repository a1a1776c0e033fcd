package hypercube.spark.planner.rules

import org.apache.spark.sql.catalyst.expressions.SubqueryExpression
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan

private[spark] object PlanInputs {

  /** Changes an operator's children, and the plans of its subqueries. */
  def mapBelow(node: LogicalPlan)(change: LogicalPlan => LogicalPlan): LogicalPlan =
    node.mapChildren(change).transformExpressions { case subquery: SubqueryExpression =>
      subquery.withNewPlan(change(subquery.plan))
    }
}
