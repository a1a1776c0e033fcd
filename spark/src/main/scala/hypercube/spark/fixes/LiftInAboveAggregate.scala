package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.expressions.InSubquery
import org.apache.spark.sql.catalyst.plans.logical.{Aggregate, LogicalPlan}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.IN_SUBQUERY

/**
 * Computes an `IN (subquery)` that stands beside aggregates without GROUP BY from their one row.
 *
 * Spark computes it for each input row and takes the first result, which is NULL if there are no rows.
 */
private object LiftInAboveAggregate extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan)) plan
    else
      plan.transformUpWithPruning(_.containsPattern(IN_SUBQUERY)) {
        case total @ Aggregate(Seq(), _, _, _) if AfterGrouping.partsOf(total).exists(_.isInstanceOf[InSubquery]) =>
          AfterGrouping.split(total)
      }
}
