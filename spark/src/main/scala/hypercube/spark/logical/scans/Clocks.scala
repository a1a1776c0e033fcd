package hypercube.spark.logical.scans

import java.time.{Instant, ZoneId}
import java.util.Locale

import scala.concurrent.duration._

import hypercube.core.reduce.Quorum.Clock
import hypercube.spark.runtime.codegen.WordTypes
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.types._

/** Tells how far apart the values of a column can be in rows that share a group or a window's frame. */
private object Clocks {
  private val Day = 1.day.toMicros

  /** No two offsets of a time zone differ by more. */
  private val ZoneShift = 36.hours.toMicros

  private val Units = Map("minute" -> 1.minute.toMicros, "hour" -> 1.hour.toMicros, "day" -> Day)
  private val LongUnits = Map("week" -> 7 * Day, "month" -> 31 * Day)

  /** For the rows that have one value of a key, such as the date of a timestamp. */
  def ofKey(key: Expression): Option[(Attribute, Clock)] = key match {
    case cast @ Cast(time: Attribute, DateType, _, _) if time.dataType == TimestampType =>
      Some(time -> cut(Day, cast.zoneId))
    case Cast(time: Attribute, DateType, _, _) if time.dataType == TimestampNTZType =>
      Some(time -> new Clock(Day, 0, 0))
    case trunc @ TruncTimestamp(StringLiteral(name), time: Attribute, _) =>
      val unit = name.toLowerCase(Locale.ROOT)
      Units
        .get(unit)
        .map(cut(_, trunc.zoneId))
        .orElse(LongUnits.get(unit).map(span => within(span + ZoneShift)))
        .map(time -> _)
    case _ => None
  }

  /** For the rows of a frame that is a range on one side of the current row. */
  def ofFrame(window: WindowSpecDefinition, zone: ZoneId): Option[(Attribute, Clock)] =
    (window.orderSpec.map(_.child), window.frameSpecification) match {
      case (Seq(time: Attribute), SpecifiedWindowFrame(RangeFrame, lower, upper)) =>
        for {
          before <- distance(lower, time.dataType)
          after <- distance(upper, time.dataType)
          shift = if (time.dataType == TimestampType && !zone.getRules.isFixedOffset) 2 * ZoneShift else 0
        } yield time -> within(before + after + shift)
      case _ => None
    }

  /** In the column's words, and small enough to be added to others. */
  private def distance(bound: Expression, column: DataType): Option[Long] = bound match {
    case CurrentRow => Option.when(WordTypes.areExact(column))(0L)
    case _ if bound.foldable && !bound.isInstanceOf[SpecialFrameBoundary] =>
      val isInWords = (column, bound.dataType) match {
        case (TimestampType | TimestampNTZType, _: DayTimeIntervalType) => true
        case (own, other) => (own == DateType || WordTypes.areIntegers(own)) && WordTypes.areIntegers(other)
      }
      Option.when(isInWords)(bound.eval()).collect { case number: Number => number.longValue.abs }.filter(_ >>> 60 == 0)
    case _ => None
  }

  private def cut(unit: Long, zone: ZoneId): Clock =
    if (!zone.getRules.isFixedOffset) within(unit + ZoneShift)
    else new Clock(unit, zone.getRules.getOffset(Instant.EPOCH).getTotalSeconds.seconds.toMicros, 0)

  private def within(span: Long): Clock = new Clock(1, 0, span)
}
