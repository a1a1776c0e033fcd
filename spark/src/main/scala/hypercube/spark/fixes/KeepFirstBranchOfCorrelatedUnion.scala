package hypercube.spark.fixes

import hypercube.spark.logical.OptimizerBarrier
import org.apache.spark.sql.catalyst.plans.logical.{DomainJoin, LogicalPlan, Union}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.{LOCAL_RELATION, UNION}

/**
 * Keeps Spark from dropping the first branch of a correlated union when a filter has emptied it.
 *
 * The subquery is joined to the outer row by that branch's columns. Spark renames the next branch's to them, and then no longer
 * finds where that branch wants the outer values. This rule runs after the filters have been pushed down.
 */
private object KeepFirstBranchOfCorrelatedUnion extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan)) plan
    else
      plan.transformUpWithPruning(_.containsAllPatterns(UNION, LOCAL_RELATION)) {
        case union: Union if mayVanish(union.children.head) && union.exists(_.isInstanceOf[DomainJoin]) =>
          union.withNewChildren(OptimizerBarrier(union.children.head) +: union.children.tail)
      }

  private def mayVanish(branch: LogicalPlan): Boolean =
    !branch.isInstanceOf[OptimizerBarrier] && branch.containsPattern(LOCAL_RELATION)
}
