package hypercube.spark.planner.rules

import hypercube.spark.logical.{FlattenedJoins, JoinBlock}
import org.apache.spark.sql.catalyst.optimizer.RewritePredicateSubquery
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule

/**
 * Computes the random keys of an IN or an EXISTS before its join. Spark cannot shuffle by such a key, and it shuffles a
 * block's output where it might have broadcast that of its own joins.
 */
private[spark] object ComputeRandomKeysFirst extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (plan.deterministic || plan.collectWithSubqueries { case _: JoinBlock => () }.isEmpty) plan
    else {
      val joins = RewritePredicateSubquery(plan)
      Some(FlattenedJoins.withRandomKeysComputedBelow(joins)).filterNot(_.fastEquals(joins)).getOrElse(plan)
    }
}
