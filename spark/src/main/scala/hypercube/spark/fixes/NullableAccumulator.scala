package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.expressions.{ArrayAggregate, Expression, TaggingExpression}
import org.apache.spark.sql.hypercube.ExpressionInternals.withNullableParts
import org.apache.spark.sql.types.DataType

/**
 * The first value of an `aggregate` or `reduce`, with a type that allows NULLs inside it.
 *
 * Spark gives the result the first value's type. After `array(1)`, a NULL that the lambda adds would read as 0.
 */
private final case class NullableAccumulator(child: Expression) extends TaggingExpression {
  override def dataType: DataType = withNullableParts(child.dataType)

  override def sql: String = child.sql

  override protected def withNewChildInternal(other: Expression): Expression = copy(child = other)
}

private object NullableAccumulator {
  val mend: PartialFunction[Expression, Expression] = {
    case fold: ArrayAggregate if forbidsNullParts(fold.zero) =>
      fold.withNewChildren(fold.children.updated(1, NullableAccumulator(fold.zero)))
  }

  private def forbidsNullParts(value: Expression): Boolean =
    !value.resolved || value.dataType != withNullableParts(value.dataType)
}
