package hypercube.spark.planner

import hypercube.spark.exec.vector.pipeline.PlanPlacedJoins
import hypercube.spark.layout.reduction.SurvivorScan
import hypercube.spark.logical.{JoinMethod, OptimizerBarrier, Repeatability}
import org.apache.spark.sql.catalyst.optimizer.JoinSelectionHelper
import org.apache.spark.sql.catalyst.planning.ExtractEquiJoinKeys
import org.apache.spark.sql.catalyst.plans.logical.{Filter, Join, LogicalPlan, Project}

/**
 * Tells which joins over survivors move no row. Such a join is a part of its atom's scan, so the block above can be counted
 * before the query has its estimate, and needs no bound.
 */
private[spark] object InPlaceJoins extends JoinSelectionHelper {

  /** Whether the input of a block only scans, filters and joins its rows where they lie. */
  def isScanned(input: LogicalPlan): Boolean =
    Repeatability.isPlain(input) || input.subqueriesAll.isEmpty && Repeatability.isRepeatable(input) && isInPlace(input)

  /** Whether one task has both sides already. */
  def isInOneTask(join: Join): Boolean =
    JoinMethod.of(join).exists(!_.isCopied) && SurvivorScan.isOneTask(join) && PlanPlacedJoins.canPlan(join)

  private def isInPlace(plan: LogicalPlan): Boolean = plan match {
    case join: Join => (isInOneTask(join) || isInEachShard(join)) && join.children.forall(isInPlace)
    case _: Project | _: Filter | _: OptimizerBarrier => isInPlace(plan.children.head)
    case _ => Repeatability.isPlain(plan)
  }

  private def isInEachShard(join: Join): Boolean =
    JoinMethod.of(join).exists(!_.isCopied) &&
      ExtractEquiJoinKeys.unapply(join).exists(keys => hashJoinSupported(keys._2, keys._3)) &&
      new RowSpread().lieTogether(join.left, join.right, join.condition.toSeq)
}
