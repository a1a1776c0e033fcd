package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.expressions.{Alias, Expression, InSubquery}
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateExpression
import org.apache.spark.sql.catalyst.plans.logical.{Aggregate, LogicalPlan, Project}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.IN_SUBQUERY

/**
 * Computes an `IN (subquery)` that stands beside aggregates without GROUP BY from their one row.
 *
 * Spark computes it for each input row and takes the first result, which is NULL if there are no rows.
 */
private object LiftInAboveAggregate extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan)) plan
    else
      plan.transformUpWithPruning(_.containsPattern(IN_SUBQUERY)) {
        case total @ Aggregate(Seq(), columns, _, _) if columns.exists(hasInOutsideCalls) =>
          val calls = columns.flatMap(_.collect { case call: AggregateExpression => call }).distinct
          val results = calls.map(Alias(_, "aggregate")())
          Project(columns, total.copy(aggregateExpressions = results)).transformExpressions {
            case call: AggregateExpression => results(calls.indexOf(call)).toAttribute
          }
      }

  private def hasInOutsideCalls(value: Expression): Boolean = value match {
    case _: InSubquery => true
    case _: AggregateExpression => false
    case _ => value.children.exists(hasInOutsideCalls)
  }
}
