package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.expressions.{Expression, TaggingExpression}
import org.apache.spark.sql.hypercube.ExpressionInternals.withNullableParts
import org.apache.spark.sql.types.DataType

/** Has its child's value, with a type that allows NULLs inside it. */
private final case class NullableParts(child: Expression) extends TaggingExpression {
  override def dataType: DataType = withNullableParts(child.dataType)

  override def sql: String = child.sql

  override protected def withNewChildInternal(other: Expression): Expression = copy(child = other)
}
