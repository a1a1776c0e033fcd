package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.analysis.{UnresolvedFunction, UnresolvedHaving}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.{Aggregate, Distinct, LogicalPlan, Sort}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.GROUPING_ANALYTICS

/**
 * Lets the collections of a ROLLUP, CUBE or GROUPING SETS hold the NULL that a key has in a total.
 *
 * Spark binds lambdas and adds casts before it makes the keys nullable. A lambda then reads that NULL as 0, and a cast is refused.
 * This rule runs before any type is known. It treats the keys and all clauses alike, so that they still match each other.
 */
private object AllowNullKeysInCollections extends Rule[LogicalPlan] {
  private val Constructors = Set("array", "array_repeat", "array_append", "array_prepend", "map")

  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan)) plan
    else
      plan.resolveOperatorsUpWithPruning(_.containsPattern(GROUPING_ANALYTICS)) {
        case clause if belongsToGroupingSets(clause) => clause.transformExpressionsUp(withRoomForNulls)
      }

  private def belongsToGroupingSets(clause: LogicalPlan): Boolean = clause match {
    case aggregate: Aggregate => aggregate.groupingExpressions.exists(_.isInstanceOf[BaseGroupingSets])
    case _: UnresolvedHaving | _: Distinct | _: Sort | _: SelectFromGroups =>
      belongsToGroupingSets(clause.children.head)
    case _ => false
  }

  private def withRoomForNulls: PartialFunction[Expression, Expression] = {
    case NullableParts(done: NullableParts) => done
    case call: UnresolvedFunction if bindsLambda(call) =>
      call.mapChildren {
        case argument if call.arguments.contains(argument) && mayHoldKey(argument) => NullableParts(argument)
        case other => other
      }
    case call: UnresolvedFunction if Constructors(BuiltInCalls.nameOf(call)) && mayHoldKey(call) => NullableParts(call)
  }

  /** `array_sort` has a lambda of its own if it is given none. */
  private def bindsLambda(call: UnresolvedFunction): Boolean =
    call.arguments.exists(_.isInstanceOf[LambdaFunction]) || BuiltInCalls.nameOf(call) == "array_sort"

  private def mayHoldKey(value: Expression): Boolean = value match {
    case _: NullableParts | _: LambdaFunction | _: NamedArgumentExpression => false
    case _ => value.exists(part => part.isInstanceOf[Attribute] || part.isInstanceOf[UnresolvedNamedLambdaVariable])
  }
}
