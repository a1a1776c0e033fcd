package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.expressions.Cast
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.CAST

/** An INSERT, UPDATE or MERGE fails where Spark would round a value to its column's places, or cut a time to its date. */
private object RefuseRoundedAssignments extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan)) plan
    else
      plan.resolveOperatorsUpWithPruning(_.containsPattern(CAST)) { case node =>
        node.transformExpressionsUpWithPruning(_.containsPattern(CAST)) {
          case cast: Cast if cast.resolved && cast.getTagValue(Cast.BY_TABLE_INSERTION).isDefined =>
            Unrounded.below(cast, CastLoss.FractionOnly)
        }
      }
}
