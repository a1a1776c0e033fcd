package hypercube.spark.rings

import java.math.{BigDecimal, RoundingMode}

import scala.util.Try

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.objects.StaticInvoke
import org.apache.spark.sql.types._

/**
 * The bounds on a hop's amount and time where Spark's arithmetic would need over 38 digits, and so would round. Each is the
 * nearest value of the column's own type that lies within the exact bound.
 */
object ExactBounds {

  /** None where Spark's `amount * (1 - tolerance)` is exact, or is floating. */
  private[rings] def leastAmount(amount: Expression, dataType: DataType, tolerance: Literal): Option[Expression] = for {
    own <- asDecimal(dataType)
    lost <- asDecimal(tolerance.dataType)
    if own.precision + lost.precision + 3 > DecimalType.MAX_PRECISION
  } yield call("reduced", amount, own, tolerance, lost)

  /** None where Spark's `start + span` is exact, or is not a decimal. */
  private[rings] def latestTime(start: Expression, dataType: DataType, span: Literal): Option[Expression] = for {
    own <- asDecimal(dataType)
    added <- asDecimal(span.dataType)
    wholeDigits = (own.precision - own.scale).max(added.precision - added.scale) + 1
    if wholeDigits + own.scale.max(added.scale) > DecimalType.MAX_PRECISION
  } yield call("advanced", start, own, span, added)

  /** A floating or quoted span would make exact times floating, and so round them. It is cut to their places instead. */
  private[rings] def spanOver(times: DataType, span: Literal): Literal = {
    val exact = for {
      own <- asDecimal(times)
      if asDecimal(span.dataType).isEmpty && (span.dataType.isInstanceOf[NumericType] || span.dataType
        .isInstanceOf[StringType])
      written = span.value.toString.trim
      if written.toDoubleOption.exists(_.abs < math.pow(10, (DecimalType.MAX_PRECISION - own.scale - 1).toDouble))
      number <- Try(new BigDecimal(written).setScale(own.scale, RoundingMode.FLOOR)).toOption
    } yield
      if (own.scale == 0 && number.precision < Decimal.MAX_LONG_DIGITS) Literal(number.longValue) else Literal(number)
    exact.getOrElse(span)
  }

  def reduced(amount: Decimal, tolerance: Decimal, precision: Int, scale: Int): Decimal = {
    val kept = BigDecimal.ONE.subtract(tolerance.toJavaBigDecimal)
    Decimal(amount.toJavaBigDecimal.multiply(kept).setScale(scale, RoundingMode.CEILING), precision, scale)
  }

  /** Null if every value of the type is later. */
  def advanced(start: Decimal, span: Decimal, precision: Int, scale: Int): Decimal = {
    val greatest = BigDecimal.TEN.pow(precision).subtract(BigDecimal.ONE).movePointLeft(scale)
    val end = start.toJavaBigDecimal.add(span.toJavaBigDecimal).setScale(scale, RoundingMode.FLOOR)
    if (end.compareTo(greatest.negate) < 0) null else Decimal(end.min(greatest), precision, scale)
  }

  private def call(method: String, column: Expression, own: DecimalType, by: Literal, as: DecimalType): Expression =
    StaticInvoke(
      getClass,
      own,
      method,
      Seq(Cast(column, own), Cast(by, as), Literal(own.precision), Literal(own.scale)))

  private def asDecimal(dataType: DataType): Option[DecimalType] = PartialFunction.condOpt(dataType) {
    case decimal: DecimalType => decimal
    case ByteType | ShortType | IntegerType => DecimalType(10, 0)
    case LongType => DecimalType(20, 0)
  }
}
