package hypercube.spark.recognise

import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.QueryPlan
import org.apache.spark.sql.catalyst.plans.logical.{LeafNode, LogicalPlan, Statistics}

/**
 * A block of inner joins. It is a leaf, since its inputs are planned when it runs and knows what it wants of them.
 *
 * @param written Spark's own joins, with the same columns in the same order
 */
final case class CubeJoin(output: Seq[Attribute], block: Block, totals: Option[Totals])(val written: LogicalPlan)
    extends LeafNode {

  /** What runs instead if a key or a filter raises an error on some row of an input. */
  def fallback: LogicalPlan = Fallbacks.afterInputError(written)

  override def innerChildren: Seq[QueryPlan[_]] = block.sources.map(_.plan)

  /** Unknown, so that Spark does not broadcast it on a guess. */
  override def computeStats(): Statistics = Statistics(conf.defaultSizeInBytes)

  override protected def otherCopyArgs: Seq[AnyRef] = Seq(written)
}
