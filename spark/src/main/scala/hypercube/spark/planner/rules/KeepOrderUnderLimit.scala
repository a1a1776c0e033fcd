package hypercube.spark.planner.rules

import org.apache.spark.sql.catalyst.expressions.SortOrder
import org.apache.spark.sql.catalyst.plans.physical.{RangePartitioning, SinglePartition}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec
import org.apache.spark.sql.execution.python.EvalPythonExec

/**
 * Makes LIMIT and OFFSET count rows in the order of the sort below them.
 *
 * Spark plans a top-N only where at most one projection lies between the two. Otherwise it sorts into many partitions,
 * gathers those in whatever order they arrive, and keeps the wrong rows. Here the sort ends in one partition instead.
 *
 * @param appliesTo which limits to mend. The join answers for those above it, and the extension of fixes for the others
 */
private[spark] final class KeepOrderUnderLimit(appliesTo: SparkPlan => Boolean) extends Rule[SparkPlan] {
  override def apply(plan: SparkPlan): SparkPlan = plan.transformDown {
    case cut @ (_: GlobalLimitExec | _: CollectLimitExec) if appliesTo(cut) =>
      cut.mapChildren(sortedInOnePartition(cut.asInstanceOf[LimitExec].limit))
  }

  /** @param rows how many of the first rows are needed, or -1 for all */
  private def sortedInOnePartition(rows: Int)(plan: SparkPlan): SparkPlan = {
    def sorted(input: SparkPlan, order: Seq[SortOrder]) =
      if (rows >= 0 && rows < conf.topKSortFallbackThreshold)
        TakeOrderedAndProjectExec(rows, order, input.output, input)
      else SortExec(order, global = true, ShuffleExchangeExec(SinglePartition, input))
    plan match {
      case SortExec(order, true, ShuffleExchangeExec(_: RangePartitioning, input, _, _), _) => sorted(input, order)
      case _: ProjectExec | _: EvalPythonExec | _: LocalLimitExec | ShuffleExchangeExec(SinglePartition, _, _, _) =>
        plan.mapChildren(sortedInOnePartition(rows))
      // Spark drops the sort of rows that are in order already.
      case _ if isSortedAcrossPartitions(plan) => sorted(plan, plan.outputOrdering)
      case _ => plan
    }
  }

  private def isSortedAcrossPartitions(plan: SparkPlan): Boolean = plan.outputPartitioning match {
    case RangePartitioning(order, partitions) =>
      partitions > 1 && SortOrder.orderingSatisfies(plan.outputOrdering, order)
    case _ => false
  }
}
