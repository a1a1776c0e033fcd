package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.util.DateTimeUtils
import org.apache.spark.sql.types._

/** The values that the ends of a RANGE frame have for each row. */
private[spark] object RangeBounds {

  /** Stands for a RANGE frame that no key can lie in. It is empty in any partition that [[LimitWindowPartitions]] allows. */
  val NoRows: SpecifiedWindowFrame = SpecifiedWindowFrame(RowFrame, Literal(-Int.MaxValue), Literal(-Int.MaxValue))

  /** The key moved by the offset, as Spark moves it. None unless the key is a timestamp. */
  def ofTimestamp(key: SortOrder, offset: Expression, timeZone: String): Option[Expression] = {
    val distance = if (key.isAscending) offset else UnaryMinus(offset)
    PartialFunction.condOpt((key.dataType, offset.dataType)) {
      case (TimestampType | TimestampNTZType, _: DayTimeIntervalType | CalendarIntervalType) =>
        TimestampAddInterval(key.child, distance, Some(timeZone))
      case (TimestampType | TimestampNTZType, _: YearMonthIntervalType) =>
        TimestampAddYMInterval(key.child, distance, Some(timeZone))
    }
  }

  /**
   * Whether a later row may have an earlier bound. A month before 23:00 on 30 March is 23:00 on 28 February, and a month before
   * the next midnight is 00:00 on that day. Days do the same where the clocks change.
   */
  def mayMoveBack(bound: Expression): Boolean = bound match {
    case _: TimestampAddYMInterval => true
    case TimestampAddInterval(time, interval, Some(zone)) =>
      interval.dataType == CalendarIntervalType ||
      time.dataType == TimestampType && !DateTimeUtils.getZoneId(zone).getRules.isFixedOffset
    case _ => false
  }

  /** Those of a frame's bounds that may. */
  def movingBack(window: WindowSpecDefinition, timeZone: String): Seq[Expression] =
    (window.orderSpec, window.frameSpecification) match {
      case (Seq(key), frame @ SpecifiedWindowFrame(RangeFrame, _, _)) =>
        frame.valueBoundary.flatMap(ofTimestamp(key, _, timeZone)).filter(mayMoveBack)
      case _ => Nil
    }
}
