package hypercube.spark.since

import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.logical.{LeafNode, LogicalPlan}

/** Hides a plan from the rewriting, which takes its rows to be all new or all old. */
private final case class KnownRows(rows: LogicalPlan, areNew: Boolean) extends LeafNode {
  override def output: Seq[Attribute] = rows.output
}

private object KnownRows {
  def revealed(plan: LogicalPlan): LogicalPlan =
    plan.transformUpWithSubqueries { case KnownRows(rows, _) => revealed(rows) }
}
