package hypercube.spark.logical

import hypercube.spark.runtime.codegen.WordTypes.areTimes
import java.time.{Duration, Instant, LocalDate}

import scala.annotation.tailrec

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.util.DateTimeConstants.MICROS_PER_DAY
import org.apache.spark.sql.catalyst.util.DateTimeUtils
import org.apache.spark.sql.types.DateType

/**
 * A function of a date or timestamp column that never falls as the column rises, such as its year, or its truncation to
 * a month. A comparison with a constant is then a range of the column. Its ends are found by bisection with Spark's own
 * evaluation, so that no rule of any calendar is written here a second time.
 *
 * Local time does run backwards where a zone's offset changes, but never by as much as the [[RisingTime.Margin]].
 */
private final class RisingTime private (value: Expression, val column: Attribute) {
  private val wordsPerDay = if (column.dataType == DateType) 1 else MICROS_PER_DAY
  private val margin = RisingTime.Margin.toDays * wordsPerDay
  private val zones = value.collect { case zoned: TimeZoneAwareExpression => zoned.timeZoneId }.flatten.distinct

  /** The range in which the value is at least `from` and at most `to`, or strictly between them, and whether it is exact. */
  def between(from: Option[Literal], to: Option[Literal], isStrict: Boolean): Option[(ValueRange, Boolean)] = {
    val first = from.map(limit => edge(if (isStrict) GreaterThan(value, limit) else GreaterThanOrEqual(value, limit)))
    val beyond = to.map(limit => edge(if (isStrict) GreaterThanOrEqual(value, limit) else GreaterThan(value, limit)))
    Option.when((first ++ beyond).forall(_.isDefined)) {
      val range = ValueRange(
        first.flatten.fold(Long.MinValue)(word => word - doubt(word)),
        beyond.flatten.fold(Long.MaxValue)(word => word - 1 + doubt(word)))
      range -> (first ++ beyond).flatten.forall(doubt(_) == 0)
    }
  }

  /** All the values that a date can have in a range of the column, if they are few. */
  def daysIn(range: ValueRange): Option[Range] = {
    val isShort = range.low >= earliest && range.high <= latest && range.low <= range.high &&
      range.high - range.low < RisingTime.MostDays * wordsPerDay
    Option.when(isShort)(Seq(range.low - doubt(range.low), range.high + doubt(range.high)).map(at(value))).collect {
      case Seq(first: Int, last: Int) => first to last
    }
  }

  /** The first word for which the test holds, if that is in a year of four digits. */
  private def edge(test: Expression): Option[Long] = {
    val outcome = at(test)
    @tailrec def bisect(failing: Long, holding: Long): Long = (failing + holding) >> 1 match {
      case `failing` => holding
      case middle => if (outcome(middle) == true) bisect(failing, middle) else bisect(middle, holding)
    }
    Option.when(outcome(earliest) == false && outcome(latest) == true)(bisect(earliest, latest))
  }

  private def at(expression: Expression): Long => Any = {
    val bound = BindReferences.bindReference(expression, Seq(column))
    word => bound.eval(if (column.dataType == DateType) InternalRow(word.toInt) else InternalRow(word))
  }

  /** How far from this word the function may not be rising. */
  private def doubt(word: Long): Long = {
    val moment: Instant = DateTimeUtils.microsToInstant(word * (MICROS_PER_DAY / wordsPerDay))
    if (zones.exists(new ZoneOffsets(_).changesNear(moment, RisingTime.Margin))) margin else 0
  }

  private def earliest: Long = LocalDate.of(1000, 1, 1).toEpochDay * wordsPerDay

  private def latest: Long = LocalDate.of(9999, 1, 1).toEpochDay * wordsPerDay
}

private object RisingTime {
  private val Margin = Duration.ofDays(3)
  private val MostDays = 4000

  def unapply(value: Expression): Option[RisingTime] = columnOf(value).map(new RisingTime(value, _))

  private def columnOf(value: Expression): Option[Attribute] = value match {
    case column: Attribute => Option.when(areTimes(column.dataType))(column)
    case Cast(time, to, _, mode) if areTimes(time.dataType) && areTimes(to) && mode != EvalMode.TRY => columnOf(time)
    case TruncTimestamp(_: Literal, time, _) => columnOf(time)
    case TruncDate(date, _: Literal) => columnOf(date)
    case Year(date) => columnOf(date)
    case _ => None
  }
}
