package hypercube.spark.fixes

import hypercube.spark.runtime.HypercubeSettings
import org.apache.spark.sql.catalyst.FunctionIdentifier
import org.apache.spark.sql.catalyst.analysis.FunctionRegistry.{FunctionBuilder, builtin}
import org.apache.spark.sql.catalyst.expressions.{Expression, ExpressionInfo}
import org.apache.spark.sql.internal.SQLConf

/** Spark's functions whose fix changes their type. A rule would come too late, when the types above have been fixed. */
private object ChangedFunctions {
  private type Mend = PartialFunction[Expression, Expression]

  private val Mends: Map[String, Mend] =
    Map(
      "aggregate" -> NullableAccumulator.mend,
      "reduce" -> NullableAccumulator.mend,
      "reverse" -> ReversedBytes.mend,
      "between" -> CollatedOperand.mend,
      "nullif" -> CollatedOperand.mend
    ) ++ Seq("+", "-", "*", "/", "try_add", "try_subtract", "try_multiply", "try_divide").map(
      _ -> KeepPlacesOfOperands.mend)

  def all: Seq[(FunctionIdentifier, ExpressionInfo, FunctionBuilder)] = for {
    (name, mend) <- Mends.toSeq
    description <- builtin.lookupFunction(FunctionIdentifier(name))
  } yield (FunctionIdentifier(name), description, builderOf(FunctionIdentifier(name), mend))

  /** Looks up Spark's builder at each call, since `ValueLimitsExtension` may replace it after this is installed. */
  private def builderOf(name: FunctionIdentifier, mend: Mend): FunctionBuilder = arguments => {
    val call = builtin.lookupFunctionBuilder(name).get(arguments)
    if (HypercubeSettings.areFixesEnabled(SQLConf.get)) mend.applyOrElse(call, identity[Expression]) else call
  }
}
