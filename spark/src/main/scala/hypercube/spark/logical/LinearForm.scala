package hypercube.spark.logical

import java.util.Locale

import hypercube.core.query.Measure
import hypercube.spark.runtime.codegen.WordTypes
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.types._
import org.apache.spark.unsafe.types.CalendarInterval

/** A coefficient on a term's word, give or take `error` times the word's size. */
private[spark] final case class LinearTerm(coefficient: Double, error: Double)

/**
 * A sum of multiples of terms, and how far Spark's value of the expression can be from it through rounding, time zones
 * and the lengths of months. A term is a column, a [[Fact]], or a [[Selection]] among such sums. The expression is null if a term
 * is. Whatever can wrap around has no such form.
 */
private[spark] final case class LinearForm(terms: Map[Expression, LinearTerm], constant: Double, error: Double) {
  def +(other: LinearForm): LinearForm = {
    val sums = (terms.toSeq ++ other.terms).groupMapReduce(_._1)(_._2) { (left, right) =>
      LinearTerm(left.coefficient + right.coefficient, left.error + right.error)
    }
    LinearForm(sums, constant + other.constant, error + other.error)
  }

  def -(other: LinearForm): LinearForm = this + other * -1

  def *(factor: Double): LinearForm = LinearForm(
    terms.transform((_, term) => LinearTerm(term.coefficient * factor, term.error * factor.abs)),
    constant * factor,
    error * factor.abs)

  def blurred(relative: Double, absolute: Double): LinearForm = LinearForm(
    terms.transform((_, term) =>
      LinearTerm(term.coefficient, term.error + relative * (term.coefficient.abs + term.error))),
    constant,
    error + relative * (constant.abs + error) + absolute
  )

  /** Allows for the rounding of a few operations on the form itself. */
  def rounded: LinearForm = blurred(LinearForm.Rounding, 1e-300)

  /** The form of the word of a value of this type, given that of the value. */
  def inWords(dataType: DataType): LinearForm = (this * (1 / LinearForm.unit(dataType))).rounded

  private def roundedTo(dataType: DataType): LinearForm = dataType match {
    case FloatType => blurred(2e-7, 1e-37)
    case decimal: DecimalType => blurred(LinearForm.Rounding, math.pow(10, -decimal.scale.toDouble))
    case _ => rounded
  }

  /** Small enough that no value that bounds apply to makes even a float overflow. */
  private def isModest: Boolean = constant.abs + error < Measure.TAME && terms.forall { case (term, weight) =>
    val largest = term.dataType match {
      case decimal: DecimalType => math.pow(10, decimal.precision.toDouble).max(Measure.TAME)
      case _ => Measure.TAME
    }
    (weight.coefficient.abs + weight.error) * largest < 1e34
  }
}

private[spark] object LinearForm {
  private val Rounding = 2e-15
  private val Day = 86400e6
  private val MonthDays = 30.436875

  /** In microseconds. */
  private val EvenUnits =
    Map("MILLISECOND" -> 1e3, "SECOND" -> 1e6, "MINUTE" -> 60e6, "HOUR" -> 3600e6, "DAY" -> Day, "WEEK" -> 7 * Day)

  /** The longest that each can be. */
  private val Periods = EvenUnits ++ Map("MONTH" -> 31 * Day, "QUARTER" -> 92 * Day, "YEAR" -> 366 * Day)

  def number(value: Double): LinearForm = LinearForm(Map.empty, value, 0).blurred(Rounding, 0)

  /** The word of a term. */
  def term(term: Expression): LinearForm = LinearForm(Map(term -> LinearTerm(1, 0)), 0, 0)

  def isTerm(expression: Expression): Boolean = expression match {
    case _: Attribute | _: BoundReference | _: Fact =>
      WordTypes.hold(expression.dataType) && expression.dataType != BooleanType
    case Selection(options) => options.size > 1 && expression.deterministic && options.forall(form(_).isDefined)
    case _ => false
  }

  /** Whether the cast gives every value the word that it had. */
  def keepsWords(cast: Cast): Boolean = (cast.child.dataType, cast.dataType) match {
    case (from: DecimalType, to: DecimalType) => to.scale == from.scale && to.precision >= from.precision
    case (from, to) => WordTypes.areIntegers(from) && WordTypes.areIntegers(to) && Cast.canUpCast(from, to)
  }

  def of(expression: Expression): Option[LinearForm] =
    form(expression).map(_.roundedTo(expression.dataType)).filter(_.isModest)

  def constant(expression: Expression): Option[Double] = PartialFunction.condOpt(expression) {
    case Literal(value: Decimal, _) => value.toDouble
    case Literal(value: Number, dataType) if WordTypes.hold(dataType) => value.doubleValue
  }

  private def form(expression: Expression): Option[LinearForm] = expression match {
    case _ if isTerm(expression) => Some(term(expression) * unit(expression.dataType))
    case Selection(Seq(only)) => form(only)
    case literal: Literal => constant(literal).map(number)
    case Rounded(partial) => form(partial)
    case cast: Cast => of(cast.child).flatMap(converted(cast, _))
    case UnaryMinus(child, checked) if checked || cannotWrap(child.dataType) => of(child).map(_ * -1)
    case sum: BinaryArithmetic if sum.evalMode != EvalMode.LEGACY || cannotWrap(sum.dataType) => arithmetic(sum)
    case TimestampAddInterval(start, Literal(by: CalendarInterval, _), zone) =>
      of(start).map(_ + months(by.months) * Day + number(by.days * Day + by.microseconds) + shift(start, zone))
    case TimestampAddInterval(start, by, zone) => both(start, by)(_ + _ + shift(start, zone))
    case TimestampAddYMInterval(start, Literal(by: Int, _), zone) =>
      of(start).map(_ + months(by) * Day + shift(start, zone))
    case DateAddYMInterval(start, Literal(by: Int, _)) => of(start).map(_ + months(by))
    case AddMonths(start, Literal(by: Int, _)) => of(start).map(_ + months(by))
    case DateAdd(start, by) if constant(by).exists(_.abs < 1e6) => both(start, by)(_ + _)
    case DateSub(start, by) if constant(by).exists(_.abs < 1e6) => both(start, by)(_ - _)
    case DateDiff(end, start) => both(end, start)(_ - _)
    case SubtractDates(end, start, false) => both(end, start)((to, from) => (to - from) * Day)
    case SubtractTimestamps(end, start, false, zone) => both(end, start)(_ - _ + shift(start, zone))
    case UnixSeconds(time) => of(time).map(seconds)
    case UnixMicros(time) => of(time)
    case UnixMillis(time) => of(time).map(micros => floor(micros * 1e-3))
    case UnixDate(date) => of(date)
    case unix: UnixTime
        if isTime(unix.left.dataType) && (unix.left.dataType == TimestampType || isUtc(unix.timeZoneId)) =>
      of(unix.left).map(seconds)
    case TimestampAdd(unit, count, start, zone) if constant(count).exists(_.abs < 1e6) =>
      EvenUnits.get(upper(unit)).flatMap(length => both(start, count)(_ + _ * length + shift(start, zone)))
    case TimestampDiff(unit, start, end, zone) =>
      EvenUnits.get(upper(unit)).flatMap { length =>
        both(end, start)((to, from) => ((to - from + shift(start, zone)) * (1 / length)).blurred(0, 1))
      }
    case TruncTimestamp(NonNullLiteral(unit, _), time, zone) =>
      Periods.get(upper(unit)).flatMap(length => of(time).map(floor(_, length) + shift(time, zone)))
    case TruncDate(date, NonNullLiteral(unit, _)) =>
      Periods.get(upper(unit)).flatMap(length => of(date).map(floor(_, length / Day)))
    case rounding: RoundBase if cannotWrap(rounding.left.dataType) && cannotWrap(rounding.dataType) =>
      constant(rounding.right).flatMap(scale => of(rounding.left).map(_.blurred(0, math.pow(10, -scale))))
    case Floor(value) if value.dataType.isInstanceOf[DecimalType] => of(value).map(floor(_))
    case Ceil(value) if value.dataType.isInstanceOf[DecimalType] => of(value).map(floor(_) + number(1))
    case _ => None
  }

  /** The value of a word of 1. */
  private def unit(dataType: DataType): Double = dataType match {
    case decimal: DecimalType => math.pow(10, -decimal.scale.toDouble)
    case _ => 1
  }

  private def arithmetic(operation: BinaryArithmetic): Option[LinearForm] = operation match {
    case Add(left, right, _) => both(left, right)(_ + _)
    case Subtract(left, right, _) => both(left, right)(_ - _)
    case Multiply(left, right, _) =>
      constant(right).flatMap(by => of(left).map(_ * by)).orElse(constant(left).flatMap(by => of(right).map(_ * by)))
    case Divide(left, right, _) => constant(right).filter(_ != 0).flatMap(by => of(left).map(_ * (1 / by)))
    case _ => None
  }

  private def converted(cast: Cast, value: LinearForm): Option[LinearForm] = {
    def zoned(time: LinearForm) =
      time + offset(cast.child.dataType, cast.timeZoneId) - offset(cast.dataType, cast.timeZoneId)
    PartialFunction.condOpt((cast.child.dataType, cast.dataType)) {
      case (_: NumericType, to: NumericType) if cannotWrap(to) => value
      case (from: NumericType, to: NumericType) if Cast.canUpCast(from, to) => value
      case (_: NumericType, _: NumericType) if cast.evalMode != EvalMode.LEGACY => value.blurred(0, 1)
      case (from, to) if isTime(from) && isTime(to) => zoned(value)
      case (DateType, to) if isTime(to) => zoned(value * Day)
      case (from, DateType) if isTime(from) => floor(zoned(value) * (1 / Day))
      case (TimestampType, LongType | DoubleType) => seconds(value)
      case (from: DayTimeIntervalType, to: DayTimeIntervalType) if to.endField >= from.endField => value
    }
  }

  private def both(left: Expression, right: Expression)(
      combine: (LinearForm, LinearForm) => LinearForm): Option[LinearForm] =
    of(left).zip(of(right)).map(combine.tupled)

  private def cannotWrap(dataType: DataType): Boolean =
    WordTypes.areFloating(dataType) || dataType.isInstanceOf[DecimalType]

  private def isTime(dataType: DataType): Boolean = dataType == TimestampType || dataType == TimestampNTZType

  private def isUtc(zone: Option[String]): Boolean = zone.exists(new ZoneOffsets(_).all.forall(_ == 0))

  private def upper(unit: Any): String = unit.toString.toUpperCase(Locale.ROOT)

  /** The value, less up to one step. */
  private def floor(value: LinearForm, step: Double = 1): LinearForm = value - number(step / 2).blurred(0, step / 2)

  private def seconds(micros: LinearForm): LinearForm = (micros * 1e-6).blurred(0, 1)

  /** In days. */
  private def months(count: Int): LinearForm = number(count * MonthDays).blurred(0, if (count == 0) 0 else 8)

  /** What is added to a time of this type to give local time. */
  private def offset(dataType: DataType, zone: Option[String]): LinearForm = {
    val all = if (dataType == TimestampType) zone.fold(Seq(-Day, Day))(new ZoneOffsets(_).all) else Seq(0.0)
    LinearForm(Map.empty, (all.max + all.min) / 2, (all.max - all.min) / 2)
  }

  /** Calendar arithmetic is done in local time, whose distance from UTC may change at each of two steps. */
  private def shift(time: Expression, zone: Option[String]): LinearForm =
    LinearForm(Map.empty, 0, 4 * offset(time.dataType, zone).error)
}
