package hypercube.spark.exec.grid

import hypercube.core.plan.{ClusterCapacity, EstimateBuilder, GridPlan, GridPlanner}
import hypercube.core.stats.StatisticsCollector
import hypercube.core.tile.RangeFilter
import hypercube.spark.layout.reduction.ReducedInput
import hypercube.spark.logical.{MultiJoin, TableSnapshot}
import hypercube.spark.runtime.HypercubeConf

/**
 * A block's plan for the cluster as it is, before anything has been written.
 *
 * @param plan None if some atom has no rows
 */
private[spark] final class PlannedJoin private (
    block: MultiJoin,
    reduced: Map[Int, ReducedInput],
    statistics: StatisticsCollector,
    val capacity: ClusterCapacity,
    val plan: Option[GridPlan]) {

  def estimates: EstimateBuilder = new EstimateBuilder(statistics, statedRows, capacity)

  /** A scan may skip rows by filters that were only derived, so an unfiltered table's own count is taken if it has one. */
  private def statedRows: Array[Double] = Array.tabulate(block.query.size) { atom =>
    val source = block.sources(block.query.atom(atom).source)
    val filters = source.selection.filters(atom)
    val unfiltered =
      filters.residual.isEmpty && filters.stated.forall(range => range == RangeFilter.notNull(range.column))
    val beforeReduction = reduced.get(block.query.atom(atom).source).map(_.filteredRows)
    val whole = TableSnapshot.of(source.plan).filter(_ => unfiltered).map(_.rows)
    whole.orElse(beforeReduction).fold(statistics.unpruned.get(atom).statedRows)(_.toDouble)
  }
}

private[grid] object PlannedJoin {
  def of(
      block: MultiJoin,
      reduced: Map[Int, ReducedInput],
      statistics: StatisticsCollector,
      capacity: ClusterCapacity,
      conf: HypercubeConf): PlannedJoin = {
    val plan =
      Option.unless(statistics.isEmpty)(
        new GridPlanner(statistics.query, statistics.profiles, conf.features, capacity).plan)
    new PlannedJoin(block, reduced, statistics, capacity, plan)
  }
}
