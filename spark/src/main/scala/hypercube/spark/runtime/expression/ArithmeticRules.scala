package hypercube.spark.runtime.expression

import java.math.RoundingMode
import java.util.function.DoubleUnaryOperator

import hypercube.core.vector.{ValueKind, VectorExpression}
import hypercube.core.vector.expression.{Comparisons, Constant, DecimalKernels, Declined, FloatingKernels}
import hypercube.core.vector.expression.{InputColumn, IntegerKernels, Logic}
import hypercube.core.vector.expression.DecimalKernels.Operand
import hypercube.spark.runtime.codegen.WordTypes
import hypercube.spark.runtime.columnar.ValueKinds
import hypercube.spark.runtime.expression.Numbers.{digits, narrowed}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.objects.StaticInvoke
import org.apache.spark.sql.catalyst.optimizer.NormalizeNaNAndZero
import org.apache.spark.sql.catalyst.util.DateTimeConstants.MICROS_PER_DAY
import org.apache.spark.sql.types._

/**
 * The kernels for arithmetic. Whether ANSI mode is on, off or only tried matters on an overflow, which the kernels
 * decline, and on a division by zero.
 */
private final class ArithmeticRules(compile: Expression => VectorExpression) {
  private type Rule = PartialFunction[Expression, VectorExpression]

  def rule: PartialFunction[Expression, VectorExpression] = Function.unlift { call =>
    val rule: Rule = call.dataType match {
      case ByteType | ShortType | IntegerType | LongType | _: DayTimeIntervalType | _: YearMonthIntervalType => integers
      case FloatType | DoubleType => floating
      case _: DecimalType => decimals(digits(call.dataType))
      case _ => PartialFunction.empty
    }
    rule.lift(call).map(narrowed(_, call.dataType))
  }

  private def integers: Rule = {
    case Add(left, right, _) => IntegerKernels.add(compile(left), compile(right))
    case Subtract(left, right, _) => IntegerKernels.subtract(compile(left), compile(right))
    case Multiply(left, right, _) => IntegerKernels.multiply(compile(left), compile(right))
    case call: IntegralDivide if !call.left.dataType.isInstanceOf[DecimalType] =>
      narrowed(IntegerKernels.divide(compile(call.left), divisor(call)), call.left.dataType)
    case call: Remainder => IntegerKernels.remainder(compile(call.left), divisor(call))
    case call: Pmod => IntegerKernels.modulus(compile(call.left), divisor(call))
    case UnaryMinus(child, _) => IntegerKernels.subtract(Constant.of(0), compile(child))
    case Abs(child, _) => IntegerKernels.abs(compile(child))
    case MultiplyDTInterval(interval, count) if WordTypes.areIntegers(count.dataType) =>
      IntegerKernels.multiply(compile(interval), compile(count))
    case UnscaledValue(child) if WordTypes.areExact(child.dataType) => compile(child)
    case Rounding(child, places, _) if places >= 0 => compile(child)
    case Rounding(child, places, halves) =>
      val rounded = DecimalKernels.roundToTens(operand(child), -places, digits(LongType), halves)
      IntegerKernels.within(rounded, Long.MinValue, Long.MaxValue)
    case ExtractANSIIntervalDays(interval) => IntegerKernels.divide(compile(interval), Constant.of(MICROS_PER_DAY))
    case BitwiseAnd(left, right) => IntegerKernels.apply(compile(left), compile(right), _ & _)
    case BitwiseOr(left, right) => IntegerKernels.apply(compile(left), compile(right), _ | _)
    case BitwiseXor(left, right) => IntegerKernels.apply(compile(left), compile(right), _ ^ _)
    case ShiftRight(value, bits) if value.dataType == LongType =>
      IntegerKernels.apply(compile(value), compile(bits), _ >> _)
  }

  private def floating: Rule = {
    case Add(left, right, _) => FloatingKernels.add(compile(left), compile(right))
    case Subtract(left, right, _) => FloatingKernels.subtract(compile(left), compile(right))
    case Multiply(left, right, _) => FloatingKernels.multiply(compile(left), compile(right))
    case call: Divide => FloatingKernels.divide(compile(call.left), divisor(call))
    case call: Remainder => FloatingKernels.remainder(compile(call.left), divisor(call))
    case UnaryMinus(child, _) => FloatingKernels.apply(compile(child), -_)
    case Abs(child, _) => FloatingKernels.apply(compile(child), Math.abs(_))
    case Sqrt(child) => FloatingKernels.apply(compile(child), Math.sqrt)
    case Exp(child) => FloatingKernels.apply(compile(child), StrictMath.exp)
    case Log(child) => logarithm(child, StrictMath.log)
    case Log10(child) => logarithm(child, StrictMath.log10)
    case Log2(child) => logarithm(child, StrictMath.log(_) / StrictMath.log(2))
    case Sin(child) => FloatingKernels.apply(compile(child), Math.sin)
    case Cos(child) => FloatingKernels.apply(compile(child), Math.cos)
    case Asin(child) => FloatingKernels.apply(compile(child), Math.asin)
    case Acos(child) => FloatingKernels.apply(compile(child), Math.acos)
    case ToRadians(child) => FloatingKernels.apply(compile(child), Math.toRadians)
    case Signum(child) if child.dataType == DoubleType => FloatingKernels.apply(compile(child), Math.signum(_))
    case Pow(base, exponent) => FloatingKernels.power(compile(base), compile(exponent))
    case NormalizeNaNAndZero(child) =>
      FloatingKernels.apply(compile(child), value => if (value.isNaN) Double.NaN else value + 0.0)
    case Rounding(child, places, halves)
        if child.dataType == DoubleType && places.abs <= FloatingKernels.MOST_EXACT_DIGITS =>
      FloatingKernels.round(compile(child), places, halves)
    case MathCall("floor", child) => FloatingKernels.apply(compile(child), Math.floor)
    case MathCall("ceil", child) => FloatingKernels.apply(compile(child), Math.ceil)
  }

  private def decimals(result: DecimalKernels.Digits): Rule = {
    case Add(left, right, _) => DecimalKernels.add(operand(left), operand(right), result)
    case Subtract(left, right, _) => DecimalKernels.subtract(operand(left), operand(right), result)
    case Multiply(left, right, _) => DecimalKernels.multiply(operand(left), operand(right), result)
    case call @ Divide(left, right, _) =>
      DecimalKernels.divide(operand(left), new Operand(divisor(call), digits(right.dataType).scale), result)
    case UnaryMinus(child, _) =>
      DecimalKernels.subtract(new Operand(Constant.of(0), result.scale), operand(child), result)
    case Abs(child, _) => DecimalKernels.abs(operand(child), result)
    case call @ Remainder(left, right, _) =>
      DecimalKernels.remainder(operand(left), new Operand(divisor(call), digits(right.dataType).scale), result)
    case Rounding(child, places, halves) if places < 0 =>
      DecimalKernels.roundToTens(operand(child), -places, result, halves)
    case Rounding(child, _, halves) => DecimalKernels.rescale(operand(child), result, halves)
    case Floor(child) => DecimalKernels.rescale(operand(child), result, RoundingMode.FLOOR)
    case Ceil(child) => DecimalKernels.rescale(operand(child), result, RoundingMode.CEILING)
    case MakeDecimal(unscaled, _, scale, _) =>
      DecimalKernels.rescale(new Operand(compile(unscaled), scale), result, RoundingMode.HALF_UP)
    case CheckOverflow(child, _, _) => DecimalKernels.rescale(operand(child), result, RoundingMode.HALF_UP)
    case CheckOverflowInSum(sum, _, mayBeNull, _) =>
      DecimalKernels.rescale(total(sum, mayBeNull), result, RoundingMode.HALF_UP)
    case DecimalDivideWithOverflowCheck(sum, count, _, _, mayBeNull) =>
      DecimalKernels.divide(total(sum, mayBeNull), total(count, mayBeNull = false), result)
  }

  private def operand(decimal: Expression): Operand = new Operand(compile(decimal), digits(decimal.dataType).scale)

  /** A null in an aggregate's total stands for an overflow. */
  private def total(decimal: Expression, mayBeNull: Boolean): Operand = {
    val plain = operand(decimal)
    val checked: VectorExpression = batch => {
      val values = plain.unscaled.evaluate(batch)
      Declined.unless(mayBeNull || values.nulls == null || !values.nulls.contains(true))
      values
    }
    new Operand(checked, plain.scale)
  }

  /** Null in place of zero, unless a division by zero is an error. */
  private def divisor(call: BinaryArithmetic): VectorExpression = {
    val givesNull = call match {
      case _: Divide | _: Remainder => call.evalMode != EvalMode.ANSI
      case _ => call.evalMode == EvalMode.LEGACY
    }
    val isZero = Comparisons.equal(ValueKinds.of(call.right.dataType), new InputColumn(0), Constant.of(0))
    if (givesNull) Logic.nullWhere(compile(call.right), isZero) else compile(call.right)
  }

  private def logarithm(argument: Expression, function: DoubleUnaryOperator): VectorExpression = {
    val isPositive = Comparisons.less(ValueKind.FLOATING, Constant.of(0), new InputColumn(0))
    FloatingKernels.apply(Logic.nullWhere(compile(argument), Logic.not(isPositive)), function)
  }

  private object Rounding {
    def unapply(call: Expression): Option[(Expression, Int, RoundingMode)] = PartialFunction.condOpt(call) {
      case Round(child, IntegerLiteral(places), _) if places >= -DecimalKernels.WORD_DIGITS =>
        (child, places, RoundingMode.HALF_UP)
      case BRound(child, IntegerLiteral(places), _) if places >= -DecimalKernels.WORD_DIGITS =>
        (child, places, RoundingMode.HALF_EVEN)
    }
  }

  /** What our mends make of the floor and the ceiling of a double. */
  private object MathCall {
    def unapply(call: StaticInvoke): Option[(String, Expression)] =
      Option.when(call.staticObject == classOf[Math] && call.arguments.map(_.dataType) == Seq(DoubleType)) {
        call.functionName -> call.arguments.head
      }
  }
}
