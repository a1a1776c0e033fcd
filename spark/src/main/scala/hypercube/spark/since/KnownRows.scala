package hypercube.spark.since

import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.logical.{LeafNode, LogicalPlan}

/**
 * Hides a plan from the rewriting, which takes its rows to be all new or all old.
 *
 * @param lacksOld whether it is a stored result that has only the tuples that were new when it was made
 * @param partial for a stored result, the places of the columns that hold aggregates over only the new tuples
 */
private final case class KnownRows(
    rows: LogicalPlan,
    areNew: Boolean,
    lacksOld: Boolean = false,
    partial: Seq[Int] = Nil)
    extends LeafNode {
  override def output: Seq[Attribute] = rows.output
}

private object KnownRows {
  def revealed(plan: LogicalPlan): LogicalPlan =
    plan.transformUpWithSubqueries { case known: KnownRows => revealed(known.rows) }
}
