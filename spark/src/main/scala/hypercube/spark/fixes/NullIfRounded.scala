package hypercube.spark.fixes

import scala.util.Try

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{BoundReference, Cast, EvalMode, Expression, UnaryExpression}
import org.apache.spark.sql.catalyst.expressions.codegen.{CodegenContext, ExprCode}
import org.apache.spark.sql.catalyst.util.ArrayData
import org.apache.spark.sql.types._

/** Has its child's value, or is NULL if a cast would change a number in that. A value that the cast rejects is left to the cast. */
private final case class NullIfRounded(child: Expression, to: DataType, zone: Option[String], mode: EvalMode.Value)
    extends UnaryExpression {
  @transient private lazy val cast: Cast = Cast(BoundReference(0, dataType, nullable = true), to, zone, mode)

  def isRounded(value: Any): Boolean =
    Try(cast.eval(InternalRow(value))).toOption.exists(NullIfRounded.differ(value, dataType, _, to))

  override def dataType: DataType = child.dataType
  override def nullable: Boolean = true
  override def nullIntolerant: Boolean = true
  override def sql: String = child.sql
  override def nullSafeEval(value: Any): Any = if (isRounded(value)) null else value

  override def doGenCode(context: CodegenContext, result: ExprCode): ExprCode = {
    val self = context.addReferenceObj("nullIfRounded", this)
    nullSafeCodeGen(context, result, value => s"${result.value} = $value; ${result.isNull} = $self.isRounded($value);")
  }

  override protected def withNewChildInternal(other: Expression): Expression = copy(child = other)
}

private object NullIfRounded {

  /** The cast's operand with this test, if the cast can change a number at all. */
  def below(cast: Cast): Option[NullIfRounded] =
    Option.when(mayChange(cast.child.dataType, cast.dataType, cast.ansiEnabled))(
      NullIfRounded(cast.child, cast.dataType, cast.timeZoneId, cast.evalMode))

  private def mayChange(from: DataType, to: DataType, isAnsi: Boolean): Boolean = (from, to) match {
    case (ArrayType(own, _), ArrayType(other, _)) => mayChange(own, other, isAnsi)
    case (StructType(own), StructType(other)) =>
      own.lazyZip(other).exists((first, second) => mayChange(first.dataType, second.dataType, isAnsi))
    case (_, FloatType | DoubleType) => false
    case (_: StringType, _: DecimalType) => true
    // In ANSI mode these casts fail where they would change a value.
    case (_: StringType | ByteType | ShortType | IntegerType | LongType, _) if isAnsi => false
    case (_: StringType | _: NumericType, _: NumericType) => !Cast.canUpCast(from, to)
    case _ => false
  }

  private def differ(value: Any, from: DataType, result: Any, to: DataType): Boolean = (value, from, result, to) match {
    case (_, _, null, _) => false
    case (before: ArrayData, ArrayType(own, _), after: ArrayData, ArrayType(other, _)) =>
      (0 until before.numElements()).exists(at => differ(before.get(at, own), own, after.get(at, other), other))
    case (before: InternalRow, StructType(own), after: InternalRow, StructType(other)) =>
      own.map(_.dataType).lazyZip(other.map(_.dataType)).lazyZip(own.indices).exists { (first, second, at) =>
        differ(before.get(at, first), first, after.get(at, second), second)
      }
    case _ =>
      def number(of: Any) = NumberKey.numberIn(of).map(_.stripTrailingZeros)
      mayChange(from, to, isAnsi = false) && number(value) != number(result)
  }
}
