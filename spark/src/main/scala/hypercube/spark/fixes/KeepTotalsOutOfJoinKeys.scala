package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.expressions.SubExprUtils.containsOuter
import org.apache.spark.sql.catalyst.expressions.{EqualNullSafe, Expression}
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.SCALAR_SUBQUERY

/**
 * Hides `x <=> (SELECT ...)` where it is, or will become, a join's condition. Spark would take it for a pair of keys,
 * although the subquery reads neither side, and would then shuffle by a subquery that has not run.
 */
private object KeepTotalsOutOfJoinKeys extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan)) plan
    else
      plan.transformUpWithSubqueriesAndPruning(_.containsPattern(SCALAR_SUBQUERY)) { case node =>
        node.transformExpressionsUp {
          case test: EqualNullSafe
              if test.children.exists(isTotal) && (node.isInstanceOf[Join] || containsOuter(test)) =>
            Opaque(test)
          case Opaque(hidden @ Opaque(_: EqualNullSafe, 0), 0) => hidden
        }
      }

  private def isTotal(value: Expression): Boolean =
    value.containsPattern(SCALAR_SUBQUERY) && value.references.isEmpty && !containsOuter(value)
}
