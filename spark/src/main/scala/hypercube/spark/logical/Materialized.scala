package hypercube.spark.logical

import org.apache.spark.sql.catalyst.analysis.MultiInstanceRelation
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.QueryPlan
import org.apache.spark.sql.catalyst.plans.logical.{LeafNode, LogicalPlan, Statistics}

/** One reader of a [[SharedSubplan]]. */
final case class Materialized(output: Seq[Attribute], shared: SharedSubplan)
    extends LeafNode
    with MultiInstanceRelation
    with HiddenFileScans {
  override protected def hiddenPlan: LogicalPlan = shared.plan

  override def innerChildren: Seq[QueryPlan[_]] = Seq(shared.plan)

  override def computeStats(): Statistics = shared.statistics

  override def newInstance(): LogicalPlan = copy(output = output.map(_.newInstance()))
}
