package hypercube.spark.logical

import org.apache.spark.sql.catalyst.AliasIdentifier
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, SubqueryAlias}

/**
 * Marks one of the blocks that together find the rings through a list of accounts. It is an inner join of hops. One hop has a
 * semi join with the list, and those before it have anti joins, which only assign each ring to one block.
 */
private[spark] object ListedRings {
  private val Mark = AliasIdentifier("rings", Seq("__through_a_list"))

  def apply(block: LogicalPlan): LogicalPlan = SubqueryAlias(Mark, block)

  def unapply(plan: LogicalPlan): Option[LogicalPlan] =
    PartialFunction.condOpt(plan) { case SubqueryAlias(Mark, block) => block }
}
