package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.expressions.{Exists, Literal}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.EXISTS_SUBQUERY

/**
 * Spark may simplify a correlation away, as in `b.id = a.id OR true`, and still count on a condition when it turns the
 * EXISTS into a join.
 */
private object GiveExistsACondition extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan)) plan
    else
      plan.transformAllExpressionsWithPruning(_.containsPattern(EXISTS_SUBQUERY)) {
        case test: Exists if test.isCorrelated && test.joinCond.isEmpty =>
          test.copy(joinCond = Seq(Literal.TrueLiteral))
      }
}
