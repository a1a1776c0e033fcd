package hypercube.spark.fixes

import java.math.RoundingMode.{CEILING, FLOOR}
import java.math.{BigDecimal, RoundingMode}

import scala.util.Try

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, Project, Window}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.WINDOW_EXPRESSION
import org.apache.spark.sql.types._

/**
 * Rounds a RANGE offset that is finer than the key towards the inside of the frame, which then has the same rows.
 *
 * Spark casts the offset to the key's type, so that `0.5 PRECEDING` over integers ends at the current row.
 */
private object RoundRangeOffsetsInwards extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan)) plan
    else
      plan.transformUpWithSubqueriesAndPruning(_.containsPattern(WINDOW_EXPRESSION)) {
        case window: Window if window.resolved => withRoundedFrames(window)
      }

  /** The frame of a NULL key has its peers, whatever the offsets are. So an empty frame needs a second one for those. */
  private def withRoundedFrames(window: Window): LogicalPlan = {
    val (computed, results) = window.windowExpressions.map { column =>
      val usual = withRoundedFrame(column, RangeBounds.NoRows)
      withRoundedFrame(column, SpecifiedWindowFrame(RangeFrame, CurrentRow, CurrentRow)) match {
        case named @ Alias(overPeers, name) if named != usual =>
          val (ofNull, ofValue) = (Alias(overPeers, name)(), Alias(usual.children.head, name)())
          val chosen = If(IsNull(window.orderSpec.head.child), ofNull.toAttribute, ofValue.toAttribute)
          (Seq(ofNull, ofValue), Alias(chosen, name)(named.exprId, named.qualifier, named.explicitMetadata))
        case _ => (Seq(usual), usual.toAttribute)
      }
    }.unzip
    val mended = window.copy(windowExpressions = computed.flatten)
    if (computed.forall(_.size == 1)) mended else Project(window.child.output ++ results, mended)
  }

  private def withRoundedFrame(column: NamedExpression, ifEmpty: SpecifiedWindowFrame): NamedExpression = column
    .transformUp { case SpecifiedWindowFrame(RangeFrame, lower, upper) =>
      val frame = SpecifiedWindowFrame(RangeFrame, rounded(lower, CEILING), rounded(upper, FLOOR))
      // The ends cross if no value of the key's type lies between them.
      if (frame.resolved) frame else ifEmpty
    }
    .asInstanceOf[NamedExpression]

  private def rounded(bound: Expression, mode: RoundingMode): Expression = bound match {
    case ImplicitCast(cast @ Cast(offset, key, _, _)) =>
      val whole = (key, offset.dataType) match {
        case (ByteType | ShortType | IntegerType | LongType, _) => number(offset, 0, mode)
        case (decimal: DecimalType, _) => number(offset, decimal.scale, mode)
        case (DayTimeIntervalType(_, DayTimeIntervalType.SECOND), _) => None
        case (_: DayTimeIntervalType, _: DayTimeIntervalType) | (_: YearMonthIntervalType, _: YearMonthIntervalType) =>
          interval(offset, key, mode)
        case _ => None
      }
      whole.fold(cast)(value => cast.copy(child = Literal(value)))
    case _ => bound
  }

  private def number(offset: Expression, scale: Int, mode: RoundingMode): Option[BigDecimal] =
    digitsOf(offset).filter(_ => hasFraction(offset.dataType)).filter(_.scale > scale).map(_.setScale(scale, mode))

  private def hasFraction(dataType: DataType): Boolean = PartialFunction.cond(dataType) {
    case _: DecimalType | DoubleType | FloatType | _: StringType => true
  }

  /** As a number of the key's smallest unit, which is how a cast reads a number. */
  private def interval(offset: Expression, key: DataType, mode: RoundingMode): Option[BigDecimal] =
    digitsOf(offset).zip(digitsOf(Cast(Literal(1), key))).map { case (length, unit) => length.divide(unit, 0, mode) }

  /** A double counts as it is written: 0.03D is three hundredths, and not slightly less. */
  private def digitsOf(constant: Expression): Option[BigDecimal] =
    Option(constant.eval()).flatMap(value => Try(new BigDecimal(value.toString.trim)).toOption)
}
