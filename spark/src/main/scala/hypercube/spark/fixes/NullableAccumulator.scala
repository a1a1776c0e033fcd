package hypercube.spark.fixes

import hypercube.spark.driver.HypercubeSettings
import org.apache.spark.sql.catalyst.FunctionIdentifier
import org.apache.spark.sql.catalyst.analysis.FunctionRegistry.{FunctionBuilder, builtin}
import org.apache.spark.sql.catalyst.expressions.{ArrayAggregate, Expression, ExpressionInfo, TaggingExpression}
import org.apache.spark.sql.hypercube.ExpressionInternals.withNullableParts
import org.apache.spark.sql.internal.SQLConf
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

  /** Spark's two functions, changed to start from one. A rule would come too late, when the types have been fixed. */
  def functions: Seq[(FunctionIdentifier, ExpressionInfo, FunctionBuilder)] = for {
    name <- Seq("aggregate", "reduce").map(FunctionIdentifier(_))
    description <- builtin.lookupFunction(name)
  } yield (name, description, builderOf(name))

  /** Looks up Spark's builder at each call, since `ValueLimitsExtension` may replace it after this is installed. */
  private def builderOf(name: FunctionIdentifier): FunctionBuilder =
    arguments => widened(builtin.lookupFunctionBuilder(name).get(arguments))

  private def widened(call: Expression): Expression = call match {
    case fold: ArrayAggregate if HypercubeSettings.areFixesEnabled(SQLConf.get) && forbidsNullParts(fold.zero) =>
      fold.withNewChildren(fold.children.updated(1, NullableAccumulator(fold.zero)))
    case _ => call
  }

  private def forbidsNullParts(value: Expression): Boolean =
    !value.resolved || value.dataType != withNullableParts(value.dataType)
}
