package hypercube.spark.logical

import org.apache.spark.sql.catalyst.analysis.UnresolvedLeafNode
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule

/**
 * Stands for a table function's plan until the analyser's next rule builds it. Spark calls the function itself under the
 * lock of the session's catalog, which all of a night's queries need, so the function must not wait for a disk there.
 */
final case class DeferredPlan(build: () => LogicalPlan) extends UnresolvedLeafNode

/** A resolution rule. */
final class BuildDeferredPlans extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan = plan.resolveOperatorsUp { case DeferredPlan(build) => build() }
}
