package hypercube.spark.fixes

import hypercube.spark.runtime.codegen.WordTypes
import org.apache.spark.sql.catalyst.analysis.AnalysisErrorAt
import org.apache.spark.sql.catalyst.expressions.aggregate._
import org.apache.spark.sql.catalyst.expressions.{ArrayDistinct, Expression, WindowExpression}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.AGGREGATE_EXPRESSION
import org.apache.spark.sql.catalyst.util.CollationFactory
import org.apache.spark.sql.hypercube.ExpressionInternals.{withNormalFloats, withSortedMaps}
import org.apache.spark.sql.types.StringType

/** Mends the aggregates that take equal values for different ones: two zeros, two NaNs, or a map in two orders. */
private object MendAggregates extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan)) plan
    else
      plan.transformUpWithSubqueriesAndPruning(_.containsPattern(AGGREGATE_EXPRESSION)) {
        case node if node.resolved => node.mapExpressions(withOneNanInSets).transformExpressionsUp(withComparableInputs)
      }

  private def withComparableInputs: PartialFunction[Expression, Expression] = {
    case function @ (_: CollectSet | _: Mode) => function.mapChildren(withNormalFloats)
    case call: AggregateExpression if call.isDistinct =>
      call.withNewChildren(call.aggregateFunction.mapChildren(withSortedMaps) +: call.filter.toSeq)
    case function @ (_: ApproxTopK | _: ApproxTopKAccumulate) if hasIcuCollation(function.children.head) =>
      refuse(function)
  }

  /** The set of `collect_set` holds boxed numbers, among which no NaN equals another. */
  private def withOneNanInSets(expression: Expression): Expression = expression match {
    case ArrayDistinct(set) if collectsFloats(set) => expression
    case set if collectsFloats(set) => ArrayDistinct(set)
    case _ => expression.mapChildren(withOneNanInSets)
  }

  private def collectsFloats(expression: Expression): Boolean = expression match {
    case window: WindowExpression => collectsFloats(window.windowFunction)
    case AggregateExpression(set: CollectSet, _, _, _, _) => WordTypes.areFloating(set.child.dataType)
    case _ => false
  }

  private def hasIcuCollation(value: Expression): Boolean = value.dataType match {
    case text: StringType => CollationFactory.fetchCollation(text.collationId).provider == CollationFactory.PROVIDER_ICU
    case _ => false
  }

  /** The sketch keeps sort keys, and would give those in place of the values. */
  private def refuse(function: Expression): Nothing = {
    val text = function.children.head
    function.failAnalysis(
      "DATATYPE_MISMATCH.UNEXPECTED_INPUT_TYPE",
      Map(
        "sqlExpr" -> function.prettyName,
        "paramIndex" -> "first",
        "requiredType" -> "STRING COLLATE UTF8_BINARY or UTF8_LCASE",
        "inputSql" -> text.sql,
        "inputType" -> text.dataType.sql
      )
    )
  }
}
