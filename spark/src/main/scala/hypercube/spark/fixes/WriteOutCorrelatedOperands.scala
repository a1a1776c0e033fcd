package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.expressions.{CommonExpressionRef, Expression, RuntimeReplaceable, With}
import org.apache.spark.sql.catalyst.expressions.SubExprUtils.containsOuter
import org.apache.spark.sql.catalyst.plans.logical.{Filter, Join, LogicalPlan}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.OUTER_REFERENCE

/**
 * Writes out a BETWEEN, a `nullif` or the like in a condition that reads a subquery's outer row. The rules after this one
 * then see the comparisons that it stands for.
 *
 * Spark would compute the shared operand in a projection below the condition, after it has checked where the outer row is read.
 * On the optional side of an outer join, that loses the unmatched rows. Below a filter, it pairs all rows before the key is tested.
 */
private object WriteOutCorrelatedOperands extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan) || !plan.containsPattern(OUTER_REFERENCE)) plan
    else plan.transformUpWithSubqueries { case step @ (_: Filter | _: Join) => step.mapExpressions(writtenOut) }

  /** A random operand must be drawn once. Spark allows none in a join, and is right about a projection below a filter. */
  private def writtenOut(value: Expression): Expression = value match {
    case _ if !containsOuter(value) => value
    case call: RuntimeReplaceable => writtenOut(call.replacement)
    case With(body, operands) if operands.forall(_.deterministic) && operands.exists(containsOuter) =>
      writtenOut(body.transformUp { case use: CommonExpressionRef =>
        operands.find(_.id == use.id).fold[Expression](use)(_.child)
      })
    case _ => value.mapChildren(writtenOut)
  }
}
