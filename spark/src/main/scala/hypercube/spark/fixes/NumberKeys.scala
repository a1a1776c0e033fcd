package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.expressions.{Expression, UnaryExpression}
import org.apache.spark.sql.catalyst.expressions.codegen.CodegenFallback
import org.apache.spark.sql.catalyst.util.{ArrayData, GenericArrayData}
import org.apache.spark.sql.types.{ArrayType, DataType, StringType}

/** The [[NumberKey]] of each element of an array. Unlike a lambda, it may stand where Spark demands a constant. */
private final case class NumberKeys(child: Expression) extends UnaryExpression with CodegenFallback {
  override def dataType: DataType = ArrayType(StringType, child.dataType.asInstanceOf[ArrayType].containsNull)
  override def nullIntolerant: Boolean = true

  override def nullSafeEval(array: Any): Any = new GenericArrayData(
    array.asInstanceOf[ArrayData].toSeq[Any](MixedOperands.elementType(child.dataType)).map(NumberKey.ofValue))

  override protected def withNewChildInternal(other: Expression): Expression = copy(child = other)
}
