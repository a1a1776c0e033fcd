package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.expressions.{ArrayAggregate, Expression}
import org.apache.spark.sql.hypercube.ExpressionInternals.withNullableParts

/**
 * Gives the first value of an `aggregate` or `reduce` a type that allows NULLs inside it.
 *
 * Spark gives the result the first value's type. After `array(1)`, a NULL that the lambda adds would read as 0.
 */
private object NullableAccumulator {
  val mend: PartialFunction[Expression, Expression] = {
    case fold: ArrayAggregate if forbidsNullParts(fold.zero) =>
      fold.withNewChildren(fold.children.updated(1, NullableParts(fold.zero)))
  }

  private def forbidsNullParts(value: Expression): Boolean =
    !value.resolved || value.dataType != withNullableParts(value.dataType)
}
