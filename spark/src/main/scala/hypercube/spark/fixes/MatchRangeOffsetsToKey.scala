package hypercube.spark.fixes

import org.apache.spark.sql.AnalysisException
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, Window}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.WINDOW_EXPRESSION
import org.apache.spark.sql.types._

/**
 * Spark casts a RANGE offset to the key's type. This rule refuses a cast that would guess a unit of time, and makes a
 * FLOAT key a DOUBLE, as `key - offset` does. It runs before Spark sorts the windows into operators by their keys.
 */
private object MatchRangeOffsetsToKey extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan)) plan
    else
      plan.resolveOperatorsUpWithPruning(_.containsPattern(WINDOW_EXPRESSION)) {
        case node if !node.isInstanceOf[Window] =>
          node.transformExpressionsUp {
            case window @ WindowSpecDefinition(_, Seq(key), frame @ SpecifiedWindowFrame(RangeFrame, _, _))
                if window.resolved =>
              val offsets = frame.valueBoundary.collect { case ImplicitCast(cast) => cast.child }
              offsets.foreach(requireKnownUnit(key.dataType, _))
              if (key.dataType != FloatType || offsets.isEmpty) window
              else
                window.copy(
                  orderSpec = Seq(key.copy(child = asDouble(key.child))),
                  frameSpecification = frame.copy(lower = widened(frame.lower), upper = widened(frame.upper)))
          }
      }

  private def requireKnownUnit(key: DataType, offset: Expression): Unit = (key, offset.dataType) match {
    case (_: NumericType, _: DayTimeIntervalType | _: YearMonthIntervalType) =>
      refuse(key, offset, "Write the offset as a number, or order by a date or a timestamp.")
    case (DayTimeIntervalType(first, last), _: NumericType) if first != last => refuseUnlessZero(key, offset)
    case (YearMonthIntervalType(first, last), _: NumericType) if first != last => refuseUnlessZero(key, offset)
    case _ =>
  }

  private def refuseUnlessZero(key: DataType, offset: Expression): Unit =
    if (asDouble(offset).eval() != 0.0) refuse(key, offset, "Write the offset as an INTERVAL.")

  private def refuse(key: DataType, offset: Expression, advice: String): Nothing = {
    val mismatch = s"A RANGE frame over ${key.sql} has an offset of type ${offset.dataType.sql}"
    throw new AnalysisException(s"[UNCLEAR_RANGE] $mismatch, but a number has no unit of time. $advice", line = None) {}
  }

  /** The offset is rounded to a FLOAT first, as the keys were, so that a stored 1.1 lies within 1.1 of 0. */
  private def widened(bound: Expression): Expression = bound match {
    case _: SpecialFrameBoundary => bound
    case _ => asDouble(bound)
  }

  private def asDouble(value: Expression): Expression = Cast(value, DoubleType, Some(conf.sessionLocalTimeZone))
}
