package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{BoundReference, Cast, EvalMode, Expression, UnaryExpression}
import org.apache.spark.sql.catalyst.expressions.codegen.{CodegenContext, ExprCode}
import org.apache.spark.sql.types.{DataType, StringType}
import org.apache.spark.unsafe.types.UTF8String

/**
 * The [[NumberKey]] of a text that Spark would compare as a `common`. A text that is no plain number fails, or is NULL or infinite,
 * as that cast says. Where Spark would compare texts, it equals only itself.
 */
private final case class TextKey(child: Expression, common: DataType, mode: EvalMode.Value) extends UnaryExpression {
  @transient private lazy val cast: Cast = Cast(BoundReference(0, child.dataType, nullable = true), common, None, mode)

  override def dataType: DataType = StringType
  override def nullable: Boolean = true
  override def nullIntolerant: Boolean = true
  override def sql: String = child.sql
  override def toString: String = s"textkey($child)"

  override def nullSafeEval(text: Any): Any = NumberKey.ofValue(text) match {
    case null if common.isInstanceOf[StringType] => UTF8String.fromString(NumberKey.NoNumber + text)
    case null => Option(cast.eval(InternalRow(text))).map(NumberKey.ofValue).orNull
    case key => key
  }

  override def doGenCode(context: CodegenContext, result: ExprCode): ExprCode = {
    val self = context.addReferenceObj("textKey", this)
    nullSafeCodeGen(
      context,
      result,
      text => s"${result.value} = (UTF8String) $self.nullSafeEval($text); ${result.isNull} = ${result.value} == null;")
  }

  override protected def withNewChildInternal(other: Expression): Expression = copy(child = other)
}
