package hypercube.spark.runtime.expression

import java.time.ZoneId
import java.time.temporal.{ChronoField, ChronoUnit, IsoFields, TemporalField, WeekFields}
import java.util.Locale

import scala.util.Try

import hypercube.core.vector.VectorExpression
import hypercube.core.vector.expression.{Constant, DateKernels, IntegerKernels, TimestampKernels}
import hypercube.spark.runtime.codegen.WordTypes
import hypercube.spark.runtime.expression.Numbers.narrowed
import hypercube.spark.runtime.expression.TimeRules._
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.util.DateTimeConstants.{MICROS_PER_DAY, MICROS_PER_MILLIS, MICROS_PER_SECOND}
import org.apache.spark.sql.catalyst.util.DateTimeUtils
import org.apache.spark.sql.types._

/** The kernels for dates, timestamps and intervals. Units and zones must be constants. */
private final class TimeRules(compile: Expression => VectorExpression) {
  def rule: PartialFunction[Expression, VectorExpression] = dateFields.orElse(dates).orElse(timestamps).orElse(epochs)

  private def dateFields: PartialFunction[Expression, VectorExpression] = {
    case Year(date) => DateKernels.field(compile(date), ChronoField.YEAR)
    case Quarter(date) => DateKernels.field(compile(date), IsoFields.QUARTER_OF_YEAR)
    case Month(date) => DateKernels.field(compile(date), ChronoField.MONTH_OF_YEAR)
    case WeekOfYear(date) => DateKernels.field(compile(date), IsoFields.WEEK_OF_WEEK_BASED_YEAR)
    case DayOfYear(date) => DateKernels.field(compile(date), ChronoField.DAY_OF_YEAR)
    case DayOfMonth(date) => DateKernels.field(compile(date), ChronoField.DAY_OF_MONTH)
    case DayOfWeek(date) => DateKernels.field(compile(date), WeekFields.SUNDAY_START.dayOfWeek)
    case WeekDay(date) => IntegerKernels.add(DateKernels.field(compile(date), ChronoField.DAY_OF_WEEK), Constant.of(-1))
  }

  private def dates: PartialFunction[Expression, VectorExpression] = {
    case DateAdd(date, days) => narrowed(IntegerKernels.add(compile(date), compile(days)), DateType)
    case DateSub(date, days) => difference(date, days)
    case DateDiff(end, start) => difference(end, start)
    case SubtractDates(end, start, false) =>
      IntegerKernels.multiply(difference(end, start), Constant.of(MICROS_PER_DAY))
    case AddMonths(date, months) => DateKernels.addMonths(compile(date), compile(months))
    case DateAddYMInterval(date, months) => DateKernels.addMonths(compile(date), compile(months))
    case LastDay(date) => DateKernels.lastDayOfMonth(compile(date))
    case TruncDate(date, StringLiteral(UpperCase(Periods(day)))) => DateKernels.firstDay(compile(date), day)
    case ExtractANSIIntervalDays(interval) => IntegerKernels.divide(compile(interval), Constant.of(MICROS_PER_DAY))
  }

  private def timestamps: PartialFunction[Expression, VectorExpression] = {
    case call @ Hour(time, _) => TimestampKernels.clockField(compile(time), zone(call, time), ChronoUnit.HOURS, 24)
    case call @ Minute(time, _) => TimestampKernels.clockField(compile(time), zone(call, time), ChronoUnit.MINUTES, 60)
    case call @ Second(time, _) => TimestampKernels.clockField(compile(time), zone(call, time), ChronoUnit.SECONDS, 60)
    case call @ TimestampAddInterval(time, interval, _) if interval.dataType.isInstanceOf[DayTimeIntervalType] =>
      TimestampKernels.addInterval(compile(time), compile(interval), zone(call, time))
    case call @ SubtractTimestamps(end, start, false, _) =>
      TimestampKernels.between(compile(start), compile(end), zone(call, end), ChronoUnit.MICROS)
    case call @ TimestampDiff(UpperCase(Units(unit)), start, end, _) =>
      TimestampKernels.between(compile(start), compile(end), zone(call, end), unit)
    case call @ TruncTimestamp(StringLiteral(UpperCase(Periods(day))), time, _) =>
      val date = TimestampKernels.toDate(compile(time), call.zoneId)
      TimestampKernels.startOfDay(DateKernels.firstDay(date, day), call.zoneId)
    case call @ TruncTimestamp(StringLiteral(UpperCase(Units(unit))), time, _) =>
      TimestampKernels.truncate(compile(time), call.zoneId, unit)
    case FromUTCTimestamp(time, StringLiteral(Zone(zone))) => TimestampKernels.toLocal(compile(time), zone)
    case ToUTCTimestamp(time, StringLiteral(Zone(zone))) => TimestampKernels.toInstant(compile(time), zone)
  }

  private def epochs: PartialFunction[Expression, VectorExpression] = {
    case call: UnixTime if call.left.dataType == TimestampType || call.left.dataType == TimestampNTZType =>
      IntegerKernels.divide(compile(call.left), Constant.of(MICROS_PER_SECOND))
    case UnixSeconds(time) => IntegerKernels.floorDivide(compile(time), MICROS_PER_SECOND)
    case UnixMillis(time) => IntegerKernels.floorDivide(compile(time), MICROS_PER_MILLIS)
    case UnixMicros(time) => compile(time)
    case UnixDate(date) => compile(date)
    case SecondsToTimestamp(seconds) if WordTypes.areIntegers(seconds.dataType) =>
      IntegerKernels.multiply(compile(seconds), Constant.of(MICROS_PER_SECOND))
  }

  private def difference(left: Expression, right: Expression): VectorExpression =
    narrowed(IntegerKernels.subtract(compile(left), compile(right)), IntegerType)

  private def zone(call: TimeZoneAwareExpression, time: Expression): ZoneId = call.zoneIdForType(time.dataType)
}

private object TimeRules {

  /** The field that counts the days of each period. */
  private val Periods: Map[String, TemporalField] =
    Map("WEEK" -> ChronoField.DAY_OF_WEEK, "QUARTER" -> IsoFields.DAY_OF_QUARTER) ++
      Seq("MONTH", "MON", "MM").map(_ -> ChronoField.DAY_OF_MONTH) ++
      Seq("YEAR", "YYYY", "YY").map(_ -> ChronoField.DAY_OF_YEAR)

  private val Units: Map[String, ChronoUnit] = Map(
    "MICROSECOND" -> ChronoUnit.MICROS,
    "MILLISECOND" -> ChronoUnit.MILLIS,
    "SECOND" -> ChronoUnit.SECONDS,
    "MINUTE" -> ChronoUnit.MINUTES,
    "HOUR" -> ChronoUnit.HOURS,
    "DAY" -> ChronoUnit.DAYS,
    "WEEK" -> ChronoUnit.WEEKS,
    "MONTH" -> ChronoUnit.MONTHS,
    "YEAR" -> ChronoUnit.YEARS
  )

  private object UpperCase {
    def unapply(name: String): Some[String] = Some(name.toUpperCase(Locale.ROOT))
  }

  private object Zone {
    def unapply(name: String): Option[ZoneId] = Try(DateTimeUtils.getZoneId(name)).toOption
  }
}
