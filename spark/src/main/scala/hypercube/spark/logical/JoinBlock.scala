package hypercube.spark.logical

import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan

/** The output of a block of inner joins that runs in one round: a [[CubeJoin]] or some [[BroadcastJoins]]. */
trait JoinBlock extends LogicalPlan {

  /** Stays the same object however the plan around it is rewritten. */
  def block: ReplaceableBlock
}

/** A block of a query that may yet be reduced, whereupon other blocks run in its place. */
trait ReplaceableBlock {

  /** None if the block runs itself. Empty while that has not been decided. */
  @volatile private[spark] var replacements: Option[Seq[JoinBlock]] = None
}
