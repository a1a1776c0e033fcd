package hypercube.spark.fixes

import hypercube.spark.logical.Rounded
import hypercube.spark.runtime.HypercubeSettings
import hypercube.spark.runtime.codegen.WordTypes
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateExpression
import org.apache.spark.sql.catalyst.expressions.{Add, Expression, Multiply}
import org.apache.spark.sql.catalyst.plans.logical.{Aggregate, LogicalPlan}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.BINARY_ARITHMETIC

/**
 * Keeps Spark from taking `x + y + z` for `x + z + y`, whose doubles may differ.
 *
 * Spark compares a chain of sums or products as a set of terms, and computes only one of two columns, filters or
 * exchanges that differ just in their order. A mark on each partial result ends the chain there.
 */
private object KeepFloatingPointOrder extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!HypercubeSettings.areFixesEnabled(conf)) plan
    else
      plan.transformUpWithSubqueriesAndPruning(_.containsPattern(BINARY_ARITHMETIC)) {
        // Spark has accepted the columns of a GROUP BY by its own comparison, and must be able to match them again.
        case groups: Aggregate =>
          groups.transformExpressions { case call: AggregateExpression => call.transformUp(mark) }
        case node => node.transformExpressionsUp(mark)
      }

  private def mark: PartialFunction[Expression, Expression] = {
    case chain @ (_: Add | _: Multiply) if chain.resolved && WordTypes.areFloating(chain.dataType) =>
      chain.mapChildren(term => if (term.getClass == chain.getClass) Rounded(term) else term)
  }
}
