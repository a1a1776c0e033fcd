package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.expressions.Cast
import org.apache.spark.sql.catalyst.plans.logical.{Assignment, LogicalPlan}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.CAST
import org.apache.spark.sql.types.DecimalType

/**
 * An assignment rounds a value to its column's places, so a choice with those places may round too. Spark leaves out the
 * assignment's cast where the two have one type. This rule puts it in, for [[KeepDigitsOfDecimals]] to see.
 */
private object RoundAssignedChoices extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan = plan.resolveExpressionsWithPruning(_.containsPattern(CAST)) {
    case done @ Assignment(_, _: Cast) => done
    case assignment @ Assignment(column, value)
        if assignment.resolved && column.dataType.isInstanceOf[DecimalType] && value.dataType == column.dataType &&
          value.exists(_.isInstanceOf[CoercedOperand]) =>
      Assignment(column, ImplicitCast.asWritten(Cast(value, column.dataType, Some(conf.sessionLocalTimeZone))))
  }
}
