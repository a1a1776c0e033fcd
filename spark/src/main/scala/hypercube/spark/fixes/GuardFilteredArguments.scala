package hypercube.spark.fixes

import hypercube.spark.recognise.FlattenedJoins.cannotFail
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateExpression
import org.apache.spark.sql.catalyst.expressions.{Expression, If, Literal, SubqueryExpression}
import org.apache.spark.sql.catalyst.plans.logical.{Aggregate, LogicalPlan}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.AGGREGATE_EXPRESSION

/**
 * Keeps an aggregate's arguments from failing on the rows that its FILTER drops. Spark computes them for every row if
 * a DISTINCT aggregate is rewritten, and otherwise those of their parts that occur twice.
 */
private object GuardFilteredArguments extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan)) plan
    else
      plan.transformUpWithSubqueriesAndPruning(_.containsPattern(AGGREGATE_EXPRESSION)) {
        case aggregate: Aggregate if aggregate.resolved =>
          aggregate.transformExpressionsUp {
            case call @ AggregateExpression(function, _, _, Some(filter), _) if canBeCopied(filter) =>
              call.withNewChildren(Seq(function.mapChildren(guarded(_, filter)), filter))
          }
      }

  private def canBeCopied(filter: Expression): Boolean = filter.deterministic && !SubqueryExpression.hasSubquery(filter)

  private def guarded(argument: Expression, filter: Expression): Expression = argument match {
    case If(`filter`, _, Literal(null, _)) => argument
    case _ if argument.foldable || cannotFail(argument) => argument
    case _ => If(filter, argument, Literal(null, argument.dataType))
  }
}
