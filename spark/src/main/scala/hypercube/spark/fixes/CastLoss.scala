package hypercube.spark.fixes

import java.math.{BigDecimal, MathContext}
import java.time.{LocalDateTime, LocalTime, ZoneOffset}

import scala.util.matching.Regex

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Cast, Literal}
import org.apache.spark.sql.catalyst.util.{ArrayData, DateTimeUtils, IntervalUtils, MapData}
import org.apache.spark.sql.catalyst.util.DateTimeConstants.MONTHS_PER_YEAR
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.types._
import org.apache.spark.unsafe.types.UTF8String

/**
 * Tells whether a cast would lose a part of a value: a digit, a time of day, an offset or an interval's finer units. It looks into
 * arrays, maps and structs. A text that does not parse has no such part, and is left to the cast.
 */
private final case class CastLoss(
    from: DataType,
    to: DataType,
    zone: String,
    counts: CastLoss.Part = CastLoss.Everything) {
  import CastLoss._

  private def ignoresFraction: Boolean = counts == WholeOnly

  /** False if every value of the type is cast exactly. */
  def isPossible: Boolean = leaves(from, to).exists { case (own, other) => mayChange(own, other) }

  /** A sentence that says what this value would lose, and what to do about it. */
  def in(value: Any): Option[String] = within(value, from, to)

  private def within(value: Any, own: DataType, other: DataType): Option[String] = (value, own, other) match {
    case (null, _, _) => None
    case (array: ArrayData, ArrayType(element, _), ArrayType(target, _)) =>
      firstOf(array.numElements())(at =>
        within(if (array.isNullAt(at)) null else array.get(at, element), element, target))
    case (map: MapData, source: MapType, target: MapType) =>
      within(map.keyArray(), ArrayType(source.keyType), ArrayType(target.keyType))
        .orElse(within(map.valueArray(), ArrayType(source.valueType), ArrayType(target.valueType)))
    case (row: InternalRow, StructType(fields), StructType(targets)) =>
      firstOf(fields.length)(at => within(row.get(at, fields(at).dataType), fields(at).dataType, targets(at).dataType))
    case (whole: Long, LongType, DoubleType) if -ExactInADouble < whole && whole < ExactInADouble => None
    case _ if !mayChange(own, other) => None
    case (micros: Long, _, DayTimeIntervalType(_, unit)) =>
      val kept = IntervalUtils.durationToMicros(IntervalUtils.microsToDuration(micros), unit)
      Option.when(kept != micros)(cutInterval(Literal(micros, own), other))
    case (months: Int, _, _: YearMonthIntervalType) =>
      Option.when(months % MONTHS_PER_YEAR != 0)(cutInterval(Literal(months, own), other))
    case (wide: Double, _, FloatType) =>
      Option.when(wide.isFinite && wide.toFloat.isInfinite)(s"A FLOAT cannot hold $wide. Use a DOUBLE.")
    case (floating: Number, _, _) if !floating.doubleValue.isFinite =>
      Some(s"A ${other.sql} cannot hold $floating. Write try_cast if you mean NULL.")
    case (_, _, target: NumericType) =>
      NumberKey.numberIn(value).filterNot(holds(target, _)).map { number =>
        s"$number would be rounded to ${target.sql}. Round it or cast it if you mean that, or use a type that holds it."
      }
    case (text: UTF8String, _, _) => lostFrom(text, other).map(lostTime(text.toString, other, _))
    case (micros: Long, _, DateType) =>
      val at = if (own == TimestampType) DateTimeUtils.getZoneId(zone) else ZoneOffset.UTC
      val time = DateTimeUtils.microsToInstant(micros).atZone(at)
      Option
        .when(time != time.toLocalDate.atStartOfDay(at))(lostTime(time.toLocalDateTime.toString, other, "time of day"))
    case _ => None
  }

  /** A floating value is an approximation already, and so is a number that becomes a FLOAT. */
  private def mayChange(own: DataType, other: DataType): Boolean = (own, other) match {
    case (TimestampType | TimestampNTZType, DateType) => true
    case (DayTimeIntervalType(_, finest), DayTimeIntervalType(_, unit)) => unit < finest
    case (YearMonthIntervalType(_, finest), YearMonthIntervalType(_, unit)) => unit < finest
    case (DoubleType, FloatType) => counts == FractionOnly
    case (_: NumericType, _: NumericType) if counts == FractionOnly => placesOf(own) > placesOf(other)
    case (_: StringType, _) => isExactNumber(other) || other == DoubleType || isTime(other)
    case (decimal: DecimalType, DoubleType) => decimal.precision > DigitsOfADouble
    case (LongType, DoubleType) => true
    case (_: NumericType, _) => isExactNumber(other) && !Cast.canUpCast(own, other)
    case _ => false
  }

  private def holds(target: NumericType, number: BigDecimal): Boolean = {
    def places = number.stripTrailingZeros.scale
    def wholeDigits = if (number.signum == 0) 0L else number.precision.toLong - number.scale
    target match {
      case _ if counts == FractionOnly => places <= placesOf(target)
      case decimal: DecimalType => places <= decimal.scale && wholeDigits <= decimal.precision - decimal.scale
      case DoubleType => ignoresFraction && wholeDigits <= DigitsOfADouble || readsBackAs(number.doubleValue, number)
      case whole =>
        places <= 0 && wholeDigits <= DecimalType.MAX_PRECISION &&
        number.toBigInteger.bitLength < whole.defaultSize * java.lang.Byte.SIZE
    }
  }

  private def lostFrom(text: UTF8String, target: DataType): Option[String] = {
    def hasNanoseconds = !ignoresFraction && FinerThanMicros.findFirstIn(text.toString).isDefined
    if (TimeFollowsDate.findFirstIn(text.toString).isEmpty) None
    else if (target == TimestampType) Option.when(hasNanoseconds)("nanoseconds")
    else
      DateTimeUtils.stringToTimestampWithoutTimeZone(text, true).map(DateTimeUtils.microsToLocalDateTime) match {
        // A cast to DATE ignores whatever follows the date.
        case None => Option.when(target == DateType && DateTimeUtils.stringToDate(text).isDefined)("ending")
        case Some(written) =>
          def kept(time: LocalDateTime) = if (target == DateType) time.`with`(LocalTime.MIDNIGHT) else time
          val meant = inSessionsZone(text).getOrElse(written)
          if (!ignoresFraction && kept(written) != written) Some("time of day")
          else if (kept(written) != (if (ignoresFraction) kept(meant) else meant)) Some("offset")
          else Option.when(hasNanoseconds)("nanoseconds")
      }
  }

  /** None for a text that names no zone. */
  private def inSessionsZone(text: UTF8String): Option[LocalDateTime] = for {
    named <- DateTimeUtils.parseTimestampString(text)._2
    micros <- DateTimeUtils.stringToTimestamp(text, named)
  } yield LocalDateTime.ofInstant(DateTimeUtils.microsToInstant(micros), DateTimeUtils.getZoneId(zone))
}

private object CastLoss {

  /** The part of a value whose loss counts. */
  sealed trait Part
  case object Everything extends Part

  /** A double may lose places, and a time what is finer than its target's unit. */
  case object WholeOnly extends Part

  /** A number that is too large is left to the cast, unless that would make it infinite. A floating target may round. */
  case object FractionOnly extends Part

  val DigitsOfADouble: Int = 15
  private val ExactInADouble: Long = 1L << 53
  private val TimeFollowsDate: Regex = "[0-9][ T]+[^ ]".r
  private val FinerThanMicros: Regex = "[.][0-9]{6}0*[1-9]".r

  def of(cast: Cast): CastLoss =
    CastLoss(cast.child.dataType, cast.dataType, cast.timeZoneId.getOrElse(SQLConf.get.sessionLocalTimeZone))

  def isExactNumber(dataType: DataType): Boolean = dataType.isInstanceOf[DecimalType] || isWhole(dataType)

  def isWhole(dataType: DataType): Boolean = PartialFunction.cond(dataType) {
    case ByteType | ShortType | IntegerType | LongType => true
  }

  def isTime(dataType: DataType): Boolean = PartialFunction.cond(dataType) {
    case DateType | TimestampType | TimestampNTZType => true
  }

  /** Whether the floating value gives the number again, when it is written with as many digits as that has. */
  def readsBackAs(floating: Double, number: BigDecimal): Boolean = floating.isFinite &&
    new BigDecimal(floating).round(new MathContext(number.stripTrailingZeros.precision)).compareTo(number) == 0

  /** The plain types within two types of one shape, pair by pair. */
  def leaves(from: DataType, to: DataType): Seq[(DataType, DataType)] = (from, to) match {
    case (own: ArrayType, other: ArrayType) => leaves(own.elementType, other.elementType)
    case (own: MapType, other: MapType) => leaves(own.keyType, other.keyType) ++ leaves(own.valueType, other.valueType)
    case (own: StructType, other: StructType) =>
      own.zip(other).flatMap(pair => leaves(pair._1.dataType, pair._2.dataType))
    case _ => Seq(from -> to)
  }

  private def placesOf(number: DataType): Int = number match {
    case decimal: DecimalType => decimal.scale
    case _ => if (isWhole(number)) 0 else Int.MaxValue
  }

  private def lostTime(time: String, to: DataType, part: String): String =
    s"'$time' would lose its $part as a ${to.sql}. Cast it to the type that you mean, such as TIMESTAMP or DATE."

  private def cutInterval(interval: Literal, to: DataType): String =
    s"${interval.sql} would be rounded to ${to.sql}. Cast it if you mean that, or use a type that holds it."

  private def firstOf(count: Int)(lossAt: Int => Option[String]): Option[String] =
    Iterator.range(0, count).flatMap(lossAt).nextOption()
}
