package hypercube.spark.logical.scans

import hypercube.spark.runtime.codegen.WordTypes
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate._
import org.apache.spark.sql.catalyst.util.DateTimeConstants.MICROS_PER_DAY
import org.apache.spark.sql.types._

/**
 * Upper bounds on the absolute values of integers, decimals, times and intervals, by which an overflow can be ruled out. Times and
 * intervals are measured in microseconds.
 *
 * @param columns a column that is missing may have any value of its type
 * @param rows at most so many have these columns
 */
private final case class Magnitudes(columns: Map[ExprId, Double], rows: Double) {
  import Magnitudes._

  /** Of any join with the other rows. */
  def joined(other: Magnitudes): Magnitudes = Magnitudes(columns ++ other.columns, (rows + 1) * (other.rows + 1))

  def of(value: Expression): Double = value match {
    case column: Attribute => columns.getOrElse(column.exprId, greatest(column.dataType))
    case Literal(null, _) => 0
    case DecimalLiteral(number) => number.toDouble.abs
    case mean: Average if mean.dataType.isInstanceOf[DecimalType] => of(mean.child) + 1
    case constant: Literal if isMeasured(constant.dataType) => ofWord(WordTypes.of(constant).toDouble, value.dataType)
    case _: Alias | _: Min | _: Max | _: First | _: Last | _: WindowExpression | _: AggregateExpression =>
      of(value.children.head)
    case _: Coalesce | _: Least | _: Greatest => value.children.map(of).max
    case If(_, one, other) => of(one).max(of(other))
    case CaseWhen(branches, otherwise) => (branches.map(_._2) ++ otherwise).map(of).max
    case offset: OffsetWindowFunction => of(offset.input).max(of(offset.default))
    case _: Remainder | _: Pmod if isMeasured(value.dataType) => of(value.children(1))
    case _: Count => rows.min(MostRows)
    case _ => unchecked(value).foldLeft(greatest(value.dataType))(_.min(_))
  }

  /** Whether the result of this arithmetic is sure to fit its type. None if it is no arithmetic on such values. */
  def fits(operator: Expression): Option[Boolean] =
    // Spark's choice of a decimal's type may leave room where the operands' bounds do not show it.
    if (isDecimal(operator)) Option.when(ofDecimals(operator) < greatest(operator.dataType) / 2)(true)
    else unchecked(operator).map(_ < greatest(operator.dataType).min(Safe))

  private def isDecimal(operator: Expression): Boolean =
    ofDecimals.isDefinedAt(operator) && operator.dataType.isInstanceOf[DecimalType]

  /** Rounding adds 1 at most. */
  private def ofDecimals: PartialFunction[Expression, Double] = {
    case sum @ (_: Add | _: Subtract | _: UnaryMinus | _: Abs) => sum.children.map(of).sum + 1
    case product: Multiply => product.children.map(of).product + 1
    case Divide(left, DecimalLiteral(divisor), _) => of(left) / divisor.toDouble.abs + 1
    case Divide(left, right, _) => of(left) / ofWord(1, right.dataType) + 1
    case sum: Sum => rows.min(MostRows) * of(sum.child)
    case Round(value, IntegerLiteral(scale), _) if scale >= 0 => of(value) + 1
    case RoundFloor(value, IntegerLiteral(scale)) if scale >= 0 => of(value) + 1
    case RoundCeil(value, IntegerLiteral(scale)) if scale >= 0 => of(value) + 1
    case Cast(value, _, _, _) if value.dataType.isInstanceOf[NumericType] => of(value) + 1
  }

  private def unchecked(operator: Expression): Option[Double] = {
    def operands = operator.children.map(of)
    if (isDecimal(operator)) Some(ofDecimals(operator)).filterNot(_.isNaN)
    else
      PartialFunction.condOpt(operator) {
        case _: Add | _: Subtract | _: UnaryMinus | _: Abs if isMeasured(operator.dataType) => operands.sum
        case _: Multiply if isMeasured(operator.dataType) => operands.product
        case sum: Sum if WordTypes.areIntegers(sum.child.dataType) => rows.min(MostRows) * of(sum.child)
        case _: TimestampAddInterval | _: TimestampAddYMInterval | _: DateAddYMInterval | _: SubtractTimestamps =>
          operands.sum + Year
        case _: DateAdd | _: DateSub => operands.head + operands.last * MICROS_PER_DAY
        case truncation: TruncInstant => of(truncation.instant) + Year
        case Cast(value, to, _, _) if Seq(value.dataType, to).forall(WordTypes.areIntegers) => of(value)
        case Cast(value, to, _, _) if Seq(value.dataType, to).forall(WordTypes.areTimes) => of(value) + Year
      }
  }
}

private object Magnitudes {
  val Unknown: Magnitudes = Magnitudes(Map.empty, Double.PositiveInfinity)

  /** Of one group. Spark allows for as many when it chooses the type of a sum of decimals. */
  private val MostRows = 1e10

  /** Far enough below 2^63 for the rounding of doubles. */
  private val Safe = 9e18

  /** More than a calendar or a time zone can add. */
  private val Year = 400.0 * MICROS_PER_DAY

  def isMeasured(dataType: DataType): Boolean = greatest(dataType).isFinite

  def ofWord(word: Double, dataType: DataType): Double = word.abs * (dataType match {
    case DateType => MICROS_PER_DAY.toDouble
    case _: YearMonthIntervalType => 31.0 * MICROS_PER_DAY
    case decimal: DecimalType => math.pow(10, -decimal.scale.toDouble)
    case _ => 1.0
  })

  private def greatest(dataType: DataType): Double = dataType match {
    case ByteType => Byte.MaxValue + 1.0
    case ShortType => Short.MaxValue + 1.0
    case IntegerType | DateType | _: YearMonthIntervalType => ofWord(Int.MaxValue + 1.0, dataType)
    case LongType | TimestampType | TimestampNTZType | _: DayTimeIntervalType => Long.MaxValue.toDouble
    case decimal: DecimalType => math.pow(10, (decimal.precision - decimal.scale).toDouble)
    case _ => Double.PositiveInfinity
  }
}
