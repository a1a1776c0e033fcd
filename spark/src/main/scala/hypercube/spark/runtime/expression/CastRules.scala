package hypercube.spark.runtime.expression

import java.math.RoundingMode
import java.time.ZoneOffset.UTC

import hypercube.core.vector.VectorExpression
import hypercube.core.vector.expression._
import hypercube.core.vector.expression.DecimalKernels.Operand
import hypercube.spark.runtime.codegen.WordTypes.{areFloating, areIntegers}
import hypercube.spark.runtime.expression.CastRules.{isFixedPoint, keepsWords}
import hypercube.spark.runtime.expression.Numbers.{digits, narrowed}
import org.apache.spark.sql.catalyst.expressions.{Cast, Expression}
import org.apache.spark.sql.catalyst.util.DateTimeConstants.MICROS_PER_SECOND
import org.apache.spark.sql.types._

/** The kernels for casts. Each declines a value that its target cannot hold, so the cast's mode does not matter. */
private final class CastRules(compile: Expression => VectorExpression) {
  private type Conversions = PartialFunction[(DataType, DataType), VectorExpression => VectorExpression]

  def rule: PartialFunction[Expression, VectorExpression] = Function.unlift {
    case cast: Cast =>
      numbers.orElse(times(cast)).lift(cast.child.dataType -> cast.dataType).map(_(compile(cast.child)))
    case _ => None
  }

  private def numbers: Conversions = {
    case (from, to) if keepsWords(from, to) => identity
    case (from, to) if areIntegers(from) && areIntegers(to) || areFloating(from) && areFloating(to) => narrowed(_, to)
    case (from, BooleanType) if areIntegers(from) => value => Logic.not(new InRange(value, 0, 0))
    case (from, StringType) if areIntegers(from) => TextKernels.digits
    case (StringType, to) if areIntegers(to) => value => narrowed(TextKernels.toInteger(value), to)
    case (from, FloatType) if areIntegers(from) => FloatingKernels.floatOfInteger
    case (from, DoubleType) if isFixedPoint(from) => FloatingKernels.ofDecimal(_, digits(from).scale)
    case (from, to: DecimalType) if isFixedPoint(from) => rescaled(_, digits(from).scale, to, RoundingMode.HALF_UP)
    case (from: DecimalType, to) if areIntegers(to) =>
      value =>
        val whole = rescaled(value, from.scale, to, RoundingMode.DOWN)
        narrowed(IntegerKernels.within(whole, Long.MinValue, Long.MaxValue), to)
    case (from, to) if areFloating(from) && areIntegers(to) => value => narrowed(FloatingKernels.toInteger(value), to)
    case (from, to: DecimalType) if areFloating(from) && to.scale <= FloatingKernels.MOST_EXACT_DIGITS =>
      value => rescaled(FloatingKernels.toDecimal(value, to.scale), to.scale, to, RoundingMode.HALF_UP)
  }

  private def times(cast: Cast): Conversions = {
    case (DateType, TimestampType) => TimestampKernels.startOfDay(_, cast.zoneId)
    case (DateType, TimestampNTZType) => TimestampKernels.startOfDay(_, UTC)
    case (TimestampType, DateType) => TimestampKernels.toDate(_, cast.zoneId)
    case (TimestampNTZType, DateType) => TimestampKernels.toDate(_, UTC)
    case (TimestampType, TimestampNTZType) => TimestampKernels.toLocal(_, cast.zoneId)
    case (TimestampNTZType, TimestampType) => TimestampKernels.toInstant(_, cast.zoneId)
    case (TimestampType, LongType) => IntegerKernels.floorDivide(_, MICROS_PER_SECOND)
  }

  private def rescaled(value: VectorExpression, scale: Int, to: DataType, rounding: RoundingMode): VectorExpression =
    DecimalKernels.rescale(new Operand(value, scale), digits(to), rounding)
}

private object CastRules {

  /** Whether every value has the same word in both types. */
  def keepsWords(from: DataType, to: DataType): Boolean = (from, to) match {
    case (FloatType, DoubleType) => true
    case (BooleanType, _) if areIntegers(to) => true
    case _ if areIntegers(from) && areIntegers(to) || isFixedPoint(from) && to.isInstanceOf[DecimalType] =>
      digits(from).scale == digits(to).scale && digits(from).precision <= digits(to).precision
    case _ => false
  }

  private def isFixedPoint(dataType: DataType): Boolean = areIntegers(dataType) || dataType.isInstanceOf[DecimalType]
}
