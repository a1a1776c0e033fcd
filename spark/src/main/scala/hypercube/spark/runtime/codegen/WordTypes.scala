package hypercube.spark.runtime.codegen

import org.apache.spark.sql.catalyst.expressions.Literal
import org.apache.spark.sql.types._

/** Which of Spark's types the core holds in a word. The others lie in a column's heap. */
object WordTypes {
  private val FirstDay = -719162L
  private val LastDay = 2932896L
  private val MicrosPerDay = 86400L * 1000 * 1000

  /** Equality and order of values are those of their words. */
  def areExact(dataType: DataType): Boolean = dataType match {
    case BooleanType | ByteType | ShortType | IntegerType | LongType => true
    case DateType | TimestampType | TimestampNTZType | _: YearMonthIntervalType | _: DayTimeIntervalType => true
    case decimal: DecimalType => decimal.precision <= Decimal.MAX_LONG_DIGITS
    case _ => false
  }

  /** The word is the bits of a double. */
  def areFloating(dataType: DataType): Boolean = dataType == DoubleType || dataType == FloatType

  def hold(dataType: DataType): Boolean = areExact(dataType) || areFloating(dataType)

  def areIntegers(dataType: DataType): Boolean = Seq(ByteType, ShortType, IntegerType, LongType).contains(dataType)

  def areTimes(dataType: DataType): Boolean = Seq(DateType, TimestampType, TimestampNTZType).contains(dataType)

  /** The word of a value that is not null, of an exact type. */
  def of(literal: Literal): Long = (literal.value, literal.dataType) match {
    case (value: Decimal, decimal: DecimalType) => value.toJavaBigDecimal.movePointRight(decimal.scale).longValueExact
    case (value: Boolean, _) => if (value) 1 else 0
    case (value, _) => value.asInstanceOf[Number].longValue
  }

  /** The value with this word, if the type has one that any data source can be asked to compare with. */
  def literal(word: Long, dataType: DataType): Option[Literal] = PartialFunction.condOpt(dataType) {
    case LongType => Literal(word)
    case IntegerType if word.isValidInt => Literal(word.toInt)
    case DateType if word >= FirstDay && word <= LastDay => Literal(word.toInt, DateType)
    case TimestampType | TimestampNTZType if word / MicrosPerDay > FirstDay && word / MicrosPerDay < LastDay =>
      Literal(word, dataType)
    case decimal: DecimalType if math.abs(word.toDouble) < math.pow(10, decimal.precision.toDouble) =>
      Literal(Decimal(word, decimal.precision, decimal.scale), decimal)
  }
}
