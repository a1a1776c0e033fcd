package hypercube.spark.exec.vector.grouping

import hypercube.core.vector.VectorExpression
import hypercube.core.vector.window.FrameBound
import hypercube.spark.fixes.RangeBounds
import hypercube.spark.runtime.expression.CompiledExpression
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.types._

/** Translates the frames of a window with this order. */
private final class FrameTranslator(order: Seq[SortOrder], input: Seq[Attribute], timeZone: String) {
  import FrameTranslator._

  def obstacle(window: WindowExpression): Option[String] =
    Option.when(translate(window).isEmpty)(
      s"${window.windowSpec.frameSpecification.sql} has no vector frame for this key")

  /** The frame of a window that has no obstacle. */
  def of(window: WindowExpression): Frame = translate(window).get

  private def translate(window: WindowExpression): Option[Frame] = window.windowSpec.frameSpecification match {
    case RangeBounds.NoRows => None
    case SpecifiedWindowFrame(unit, first, last) => bound(unit, first).zip(bound(unit, last)).map(Frame.tupled)
    case _ => None
  }

  private def bound(unit: FrameType, boundary: Expression): Option[Bound] = (unit, boundary) match {
    case (_, UnboundedPreceding | UnboundedFollowing) => Some(Unbounded)
    case (RowFrame, CurrentRow) => Some(rows(0))
    case (RowFrame, IntegerLiteral(offset)) => Some(rows(offset))
    case (RangeFrame, CurrentRow) => Some(Fixed(new FrameBound.Peers))
    case (RangeFrame, offset) if order.size == 1 =>
      val distance = if (order.head.isAscending) offset else UnaryMinus(offset)
      RangeBounds
        .ofTimestamp(order.head, offset, timeZone)
        .orElse(moved(order.head.child, distance))
        .map(value => Computed(CompiledExpression(value, input), RangeBounds.mayMoveBack(value)))
    case _ => None
  }

  /** A decimal gains a digit, so one that then changes its kind or has no room for it is left to Spark. */
  private def moved(key: Expression, distance: Expression): Option[Expression] =
    PartialFunction.condOpt((key.dataType, distance.dataType)) {
      case (DateType, IntegerType) => DateAdd(key, distance)
      case (DateType, DayTimeIntervalType(DayTimeIntervalType.DAY, DayTimeIntervalType.DAY)) =>
        DateAdd(key, ExtractANSIIntervalDays(distance))
      case (DateType, _: YearMonthIntervalType) => DateAddYMInterval(key, distance)
      case (number: NumericType, other) if number == other && hasRoomForADigit(number) => Add(key, distance)
    }
}

private object FrameTranslator {
  final case class Frame(first: Bound, last: Bound)

  /** A frame's bound as it goes to the tasks. */
  sealed trait Bound {
    def create(instantiate: CompiledExpression => VectorExpression): FrameBound = this match {
      case Fixed(bound) => bound
      case Computed(value, mayMoveBack) => new FrameBound.Range(instantiate(value), mayMoveBack)
    }
  }

  private final case class Fixed(bound: FrameBound) extends Bound

  private final case class Computed(value: CompiledExpression, mayMoveBack: Boolean) extends Bound

  private val Unbounded: Bound = Fixed(new FrameBound.Unbounded)

  val EarlierRows: Frame = Frame(Unbounded, rows(-1))
  val LaterRows: Frame = Frame(rows(1), Unbounded)

  private def rows(offset: Int): Bound = Fixed(new FrameBound.Rows(offset.toLong))

  private def hasRoomForADigit(number: NumericType): Boolean = number match {
    case decimal: DecimalType => !Seq(Decimal.MAX_LONG_DIGITS, DecimalType.MAX_PRECISION).contains(decimal.precision)
    case _ => true
  }
}
