package hypercube.spark.fixes

import java.util.Locale

import org.apache.spark.sql.catalyst.FunctionIdentifier
import org.apache.spark.sql.catalyst.analysis.{FunctionRegistry, UnresolvedFunction}

/** Tells what kind of Spark's functions a call names, before it is resolved. */
private object BuiltInCalls {
  def nameOf(call: UnresolvedFunction): String = call.nameParts.mkString(".").toLowerCase(Locale.ROOT)

  /** `grouping` and `grouping_id` count as aggregates. */
  def isAggregate(call: UnresolvedFunction): Boolean = isInGroup(call, "agg_funcs")

  def isGenerator(call: UnresolvedFunction): Boolean =
    isInGroup(call, "generator_funcs") || nameOf(call) == "json_tuple"

  private def isInGroup(call: UnresolvedFunction, group: String): Boolean =
    FunctionRegistry.builtin.lookupFunction(FunctionIdentifier(nameOf(call))).exists(_.getGroup == group)
}
