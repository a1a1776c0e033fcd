package hypercube.spark.planner.rules

import hypercube.spark.exec.BlockExec
import hypercube.spark.layout.reduction.SurvivorScanExec
import org.apache.spark.sql.catalyst.expressions.{Literal, RowOrdering}
import org.apache.spark.sql.catalyst.plans.physical.{HashPartitioning, RangePartitioning, SinglePartition}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.exchange._
import org.apache.spark.sql.execution.joins.{BroadcastNestedLoopJoinExec, CartesianProductExec}

/**
 * Spark reads an input twice to sort it, many times in a nested loop, and one partition after another to take its first
 * rows. Each would have the cells fetch their tiles again, so a join's output passes through a shuffle first. So do
 * the survivors that one task gathers. So does a grid under a `coalesce`, whose few tasks would fetch more cells
 * than the retry budget could replace.
 *
 * The rule works on the physical plan, which alone shows how each operator reads. It shuffles only rows whose order
 * means nothing, or that lie in one partition and so keep their order.
 */
private[spark] object ShuffleBeforeRereadingJoin extends Rule[SparkPlan] {
  override def apply(plan: SparkPlan): SparkPlan = plan.transformUp {
    case ranged @ ShuffleExchangeExec(_: RangePartitioning, _, _, _) => ranged.mapChildren(shuffled)
    case loop @ (_: CartesianProductExec | _: BroadcastNestedLoopJoinExec) => loop.mapChildren(shuffled)
    case gathered: CoalesceExec => gathered.mapChildren(spread)
    case first: CollectLimitExec if first.limit >= 0 && streamsFromCube(first.child) =>
      first.copy(child = ShuffleExchangeExec(SinglePartition, LocalLimitExec(first.limit, first.child)))
  }

  private def shuffled(plan: SparkPlan): SparkPlan = plan match {
    case _ if !streamsFromCube(plan) => plan
    case _: TakeOrderedAndProjectExec => ShuffleExchangeExec(SinglePartition, plan)
    // Spark has left out the exchanges above a single cell, so its rows must stay together.
    case _ if isCubeOutput(plan) && plan.outputPartitioning == SinglePartition =>
      ShuffleExchangeExec(SinglePartition, plan)
    case _ if isCubeOutput(plan) => dealtOut(plan)
    case _ => plan.mapChildren(shuffled)
  }

  /** There are two partitions at least, since [[SortBeforeRandomValues]] does not guard a shuffle into one. */
  def dealtOut(rows: SparkPlan): SparkPlan = {
    val keys = Literal(0) +: rows.output.filter(column => RowOrdering.isOrderable(column.dataType))
    ShuffleExchangeExec(HashPartitioning(keys, conf.numShufflePartitions.max(2)), rows, REBALANCE_PARTITIONS_BY_COL)
  }

  /** A single cell is one task already, and its estimate covers that task's loss. */
  private def spread(plan: SparkPlan): SparkPlan = plan match {
    case _: Exchange => plan
    case _ if isCubeOutput(plan) => if (plan.outputPartitioning == SinglePartition) plan else shuffled(plan)
    case _ => plan.mapChildren(spread)
  }

  private def isCubeOutput(plan: SparkPlan): Boolean = plan match {
    case _: ProjectExec | _: FilterExec | _: LocalLimitExec => isCubeOutput(plan.children.head)
    case _ => fetchesRows(plan)
  }

  private def fetchesRows(plan: SparkPlan): Boolean = plan match {
    case scan: SurvivorScanExec => scan.outputPartitioning == SinglePartition
    case _ => plan.isInstanceOf[BlockExec]
  }

  private def streamsFromCube(plan: SparkPlan): Boolean = plan match {
    case _ if fetchesRows(plan) => true
    case _: Exchange => false
    case _ => plan.children.exists(streamsFromCube)
  }
}
