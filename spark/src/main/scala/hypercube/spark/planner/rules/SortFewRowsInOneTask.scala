package hypercube.spark.planner.rules

import hypercube.spark.exec.WindowSizeCheckExec
import hypercube.spark.layout.reduction.SurvivorScanExec
import hypercube.spark.runtime.HypercubeSettings
import org.apache.spark.sql.catalyst.plans.physical.{HashPartitioning, RangePartitioning}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.adaptive.ShuffleQueryStageExec
import org.apache.spark.sql.execution.aggregate.BaseAggregateExec
import org.apache.spark.sql.execution.exchange._
import org.apache.spark.sql.execution.joins.BaseJoinExec
import org.apache.spark.sql.execution.window.{WindowExec, WindowGroupLimitExec}

/**
 * For an ORDER BY, Spark computes the rows once to sample them and again to shuffle them by range. Most results are
 * small, so this rule of adaptive plans has one task read and sort them as soon as an earlier shuffle has shown that. If
 * the rows are grouped or joined in the shards with no shuffle at all, it puts one below the sort.
 *
 * @param appliesTo whether the plan's rows come from one of our operators
 */
private[spark] final class SortFewRowsInOneTask(appliesTo: SparkPlan => Boolean) extends Rule[SparkPlan] {
  import SortFewRowsInOneTask._

  override def apply(plan: SparkPlan): SparkPlan = plan.transformUp {
    case sort @ SortExec(
          order,
          true,
          ranged @ ShuffleExchangeExec(_: RangePartitioning, rows, ENSURE_REQUIREMENTS, _),
          _) if appliesTo(rows) && order.forall(_.deterministic) =>
      if (areFew(rows)) sort.withNewChildren(Seq(CoalesceExec(1, rows)))
      else if (isComputedInShards(rows, isCostly = false)) {
        val byKeys = HashPartitioning(order.map(_.child), conf.numShufflePartitions)
        sort.withNewChildren(Seq(ranged.mapChildren(ShuffleExchangeExec(byKeys, _, REBALANCE_PARTITIONS_BY_COL))))
      } else sort
  }
}

private object SortFewRowsInOneTask {

  /** One core sorts so much in a few tenths of a second. */
  private val FewBytes = 64L << 20

  /** A value that depends on its partition must keep that partition. */
  private def areFew(rows: SparkPlan): Boolean = rows match {
    case stage: ShuffleQueryStageExec =>
      stage.isMaterialized && stage.getRuntimeStatistics.sizeInBytes <= HypercubeSettings
        .magnify(stage.conf)
        .byteLimit(FewBytes)
    case _: BaseAggregateExec | _: ProjectExec | _: FilterExec | _: SortExec | _: WindowExec |
        _: WindowGroupLimitExec =>
      rows.expressions.forall(_.deterministic) && areFew(rows.children.head)
    case check: WindowSizeCheckExec => areFew(check.child)
    case _ => false
  }

  private def isComputedInShards(rows: SparkPlan, isCostly: Boolean): Boolean = rows match {
    case _: SurvivorScanExec => isCostly
    case _: Exchange => false
    case _: BaseAggregateExec | _: WindowExec | _: BaseJoinExec => rows.children.exists(isComputedInShards(_, true))
    case _ => rows.children.exists(isComputedInShards(_, isCostly))
  }
}
