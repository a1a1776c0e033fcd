package hypercube.spark.fixes

import java.time.zone.ZoneOffsetTransition

import org.apache.spark.sql.catalyst.expressions.{Cast, Expression, RuntimeReplaceable}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.{CAST, RUNTIME_REPLACEABLE}
import org.apache.spark.sql.types.{DateType, TimestampNTZType, TimestampType}

/**
 * Spark compares a cast time with a constant by casting the constant back instead. That is right only if the cast keeps
 * the order of all times, which it does not where the clocks change. This rule hides such casts.
 */
private object KeepCastsOfTimes extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan)) plan
    else
      plan.transformUpWithSubqueriesAndPruning(_.containsAnyPattern(CAST, RUNTIME_REPLACEABLE)) {
        case node if node.resolved =>
          node.transformExpressionsUp {
            case cast if losesOrder(cast) => Opaque(cast)
            case Opaque(hidden @ Opaque(cast, 0), 0) if losesOrder(cast) => hidden
          }
      }

  private def losesOrder(value: Expression): Boolean = value match {
    case cast: Cast if !cast.foldable =>
      lazy val clocks = cast.zoneId.getRules
      PartialFunction.cond(cast.child.dataType -> cast.dataType) {
        case (TimestampType, TimestampNTZType) | (TimestampNTZType, TimestampType) => !clocks.isFixedOffset
        case (TimestampType, DateType) => clocks.getTransitions.stream.anyMatch(returnsToTheDayBefore)
        case (DateType, TimestampType) => clocks.getTransitions.stream.anyMatch(_.getDuration.toDays > 0)
      }
    case call: RuntimeReplaceable => losesOrder(call.replacement)
    case _ => false
  }

  private def returnsToTheDayBefore(change: ZoneOffsetTransition): Boolean =
    change.getDateTimeAfter.toLocalDate.isBefore(change.getDateTimeBefore.minusNanos(1).toLocalDate)
}
