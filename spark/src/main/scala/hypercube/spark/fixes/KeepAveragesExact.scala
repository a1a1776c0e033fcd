package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.expressions.aggregate.{AggregateExpression, Average}
import org.apache.spark.sql.catalyst.expressions.{Cast, Expression, WindowExpression}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.AVERAGE
import org.apache.spark.sql.types.{DataType, DecimalType}

/**
 * Spark's `DecimalAggregates` computes the average of a short decimal in doubles. This rule widens the argument until that rule
 * leaves it alone, and narrows the result again, which changes no value. Excluding that rule would also lose its exact and fast sums.
 */
private object KeepAveragesExact extends Rule[LogicalPlan] {
  private val LeastExactDigits = 12

  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan)) plan
    else
      plan.transformAllExpressionsWithPruning(_.containsPattern(AVERAGE)) {
        case window @ WindowExpression(Widened(average), _) =>
          cast(window.copy(windowFunction = average), window.dataType)
        case narrow @ Widened(average) => cast(average, narrow.dataType)
      }

  private object Widened {
    def unapply(value: Expression): Option[Expression] = value match {
      case call @ AggregateExpression(average: Average, _, _, _, _) =>
        PartialFunction.condOpt(average.child.dataType) {
          case short: DecimalType if short.precision < LeastExactDigits =>
            val wide = average.mapChildren(cast(_, DecimalType(LeastExactDigits, short.scale)))
            call.withNewChildren(wide +: call.filter.toSeq)
        }
      case _ => None
    }
  }

  private def cast(value: Expression, to: DataType): Expression = Cast(value, to, Some(conf.sessionLocalTimeZone))
}
