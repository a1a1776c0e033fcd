package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.expressions.codegen.CodegenFallback
import org.apache.spark.sql.catalyst.expressions.{Expression, UnaryExpression, UnsafeRow}
import org.apache.spark.sql.types.DataType

/** Gets back the one value that `RowBytes` was given. */
private final case class ValueOfBytes(child: Expression, dataType: DataType, override val nullable: Boolean)
    extends UnaryExpression
    with CodegenFallback {
  override protected def nullSafeEval(stored: Any): Any = {
    val (row, bytes) = (new UnsafeRow(1), stored.asInstanceOf[Array[Byte]])
    row.pointTo(bytes, bytes.length)
    row.get(0, dataType)
  }

  override protected def withNewChildInternal(other: Expression): Expression = copy(child = other)
}
