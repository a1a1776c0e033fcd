package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.codegen.{CodegenContext, CodeGenerator, ExprCode}
import org.apache.spark.sql.types._

/** Mends the operations that Spark gets wrong for long decimals. See journal/bugs/long-decimals-rounded.md. */
private object ExactDecimals {
  private val DigitsKeptByNegation: Int = 34
  private val DigitsKeptByDouble: Int = 15

  val mend: PartialFunction[Expression, Expression] = {
    case mended: ExactSign => mended
    case UnaryMinus(number, checked) if isTooLongToNegate(number) => new ExactMinus(number, checked)
    case Abs(number, checked) if isTooLongToNegate(number) => new ExactAbs(number, checked)
    case cast @ Cast(number, to, _, mode) if number.resolved && !number.isInstanceOf[Unpacked] =>
      val hasLongFraction = replaced(number.dataType, to, NullType)(_.scale > Decimal.MAX_LONG_DIGITS) != to
      val safe = if (hasLongFraction) cast.copy(child = Unpacked(number)) else cast
      // A checked cast to INT or less goes through a double, but one to BIGINT does not.
      val wider = replaced(number.dataType, to, LongType)(from => from.precision > DigitsKeptByDouble && from.scale > 0)
      if (mode == EvalMode.LEGACY || wider == to) safe else safe.copy(child = safe.copy(dataType = wider))
  }

  private def isTooLongToNegate(number: Expression): Boolean =
    number.resolved && PartialFunction.cond(number.dataType) { case decimal: DecimalType =>
      decimal.precision > DigitsKeptByNegation
    }

  /** A cast's target, with another type wherever such a decimal would become an integer. */
  private def replaced(from: DataType, to: DataType, other: DataType)(isAffected: DecimalType => Boolean): DataType = {
    def within(from: DataType, to: DataType): DataType = (from, to) match {
      case (decimal: DecimalType, ByteType | ShortType | IntegerType | LongType) if isAffected(decimal) => other
      case (ArrayType(element, _), array: ArrayType) => array.copy(elementType = within(element, array.elementType))
      case (MapType(key, value, _), map: MapType) =>
        map.copy(keyType = within(key, map.keyType), valueType = within(value, map.valueType))
      case (StructType(sources), StructType(fields)) =>
        StructType(sources.zip(fields).map { case (source, field) =>
          field.copy(dataType = within(source.dataType, field.dataType))
        })
      case _ => to
    }
    within(from, to)
  }
}

/**
 * Its child's value, written to a row and read back. A wide decimal is then no longer held in a `Long`, in which form
 * Spark fails to drop more than 18 places.
 */
private final case class Unpacked(child: Expression) extends TaggingExpression {
  @transient private lazy val toRow: UnsafeProjection = UnsafeProjection.create(Array(dataType))

  def compute(value: Any): Any = toRow(InternalRow(value)).copy().get(0, dataType)

  override def stateful: Boolean = true
  override def nullIntolerant: Boolean = true
  override def sql: String = child.sql
  override def eval(input: InternalRow): Any = compute(child.eval(input))

  override def doGenCode(context: CodegenContext, result: ExprCode): ExprCode = {
    val self = context.addReferenceObj("unpacked", this)
    defineCodeGen(context, result, value => s"(${CodeGenerator.javaType(dataType)}) $self.compute($value)")
  }

  override protected def withNewChildInternal(other: Expression): Expression = copy(child = other)
}

/**
 * Changes a decimal's sign and keeps all its digits. It is mixed into Spark's own expression, so that every rule still
 * recognises that. It must not equal the original, or Spark would not put it in its place.
 */
private sealed trait ExactSign extends UnaryExpression {
  protected def signed(value: java.math.BigDecimal): java.math.BigDecimal

  def compute(value: Decimal): Decimal = Decimal(signed(value.toJavaBigDecimal), value.precision, value.scale)

  override def nullSafeEval(value: Any): Any = compute(value.asInstanceOf[Decimal])

  override def doGenCode(context: CodegenContext, result: ExprCode): ExprCode = {
    val self = context.addReferenceObj("exactSign", this)
    defineCodeGen(context, result, value => s"$self.compute($value)")
  }

  override def canEqual(other: Any): Boolean = getClass.isInstance(other)
  override def equals(other: Any): Boolean = canEqual(other) && super.equals(other)
  override def hashCode: Int = super.hashCode
}

private final class ExactMinus(number: Expression, checked: Boolean)
    extends UnaryMinus(number, checked)
    with ExactSign {
  override def nodeName: String = "UnaryMinus"
  override protected def signed(value: java.math.BigDecimal): java.math.BigDecimal = value.negate
  override protected def withNewChildInternal(other: Expression): UnaryMinus = new ExactMinus(other, failOnError)
}

private final class ExactAbs(number: Expression, checked: Boolean) extends Abs(number, checked) with ExactSign {
  override def nodeName: String = "Abs"
  override protected def signed(value: java.math.BigDecimal): java.math.BigDecimal = value.abs
  override protected def withNewChildInternal(other: Expression): Abs = new ExactAbs(other, failOnError)
}
