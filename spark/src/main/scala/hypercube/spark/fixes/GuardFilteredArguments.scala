package hypercube.spark.fixes

import hypercube.spark.logical.FlattenedJoins.cannotFail
import scala.collection.mutable

import hypercube.spark.logical.PlanEquivalence
import org.apache.spark.sql.catalyst.expressions.SubqueryExpression.hasSubquery
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateExpression
import org.apache.spark.sql.catalyst.expressions.{Alias, Expression, If, Literal}
import org.apache.spark.sql.catalyst.plans.logical.{Aggregate, LogicalPlan, Project}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.AGGREGATE_EXPRESSION

/**
 * Keeps an aggregate's arguments from failing on the rows that its FILTER drops. Spark computes them for every row if
 * a DISTINCT aggregate is rewritten, and otherwise those of their parts that occur twice.
 */
private object GuardFilteredArguments extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan = inAggregates(plan)(withGuards)

  /**
   * Two copies of a subquery might differ, so such a filter becomes a column of the aggregate's input. This runs after
   * the rules that expect a ROLLUP's or a session's operators right below their aggregate.
   */
  object BySubqueries extends Rule[LogicalPlan] {
    override def apply(plan: LogicalPlan): LogicalPlan = inAggregates(plan) { aggregate =>
      val columns = mutable.LinkedHashMap.empty[Any, Alias]
      val reading = aggregate.transformExpressionsUp {
        case call @ AggregateExpression(function, _, _, Some(filter), _)
            if hasSubquery(filter) && !function.children.forall(isHarmless) =>
          val column = columns.getOrElseUpdate(PlanEquivalence.key(filter), Alias(filter, "is_aggregated")())
          call.withNewChildren(Seq(function, column.toAttribute))
      }
      if (columns.isEmpty) aggregate
      else withGuards(reading.copy(child = Project(aggregate.child.output ++ columns.values, aggregate.child)))
    }
  }

  private def inAggregates(plan: LogicalPlan)(change: Aggregate => Aggregate): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan)) plan
    else
      plan.transformUpWithSubqueriesAndPruning(_.containsPattern(AGGREGATE_EXPRESSION)) {
        case aggregate: Aggregate if aggregate.resolved => change(aggregate)
      }

  private def withGuards(aggregate: Aggregate): Aggregate = aggregate.transformExpressionsUp {
    case call @ AggregateExpression(function, _, _, Some(filter), _) if !hasSubquery(filter) =>
      call.withNewChildren(Seq(function.mapChildren(guarded(_, filter)), filter))
  }

  private def isHarmless(argument: Expression): Boolean = argument.foldable || cannotFail(argument)

  private def guarded(argument: Expression, filter: Expression): Expression = argument match {
    case If(`filter`, _, Literal(null, _)) => argument
    case _ if isHarmless(argument) => argument
    case _ => If(filter, argument, Literal(null, argument.dataType))
  }
}
