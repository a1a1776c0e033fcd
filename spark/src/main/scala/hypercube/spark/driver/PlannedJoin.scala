package hypercube.spark.driver

import hypercube.core.plan.{ClusterCapacity, EstimateBuilder, GridPlan, GridPlanner}
import hypercube.core.stats.StatisticsCollector
import hypercube.core.tile.RangeFilter
import hypercube.spark.recognise.MultiJoin

/**
 * A block's plan for the cluster as it is, before anything has been written.
 *
 * @param plan None if some atom has no rows
 */
private[spark] final class PlannedJoin private (
    block: MultiJoin,
    statistics: StatisticsCollector,
    val capacity: ClusterCapacity,
    val plan: Option[GridPlan]) {

  def estimates: EstimateBuilder = new EstimateBuilder(statistics, statedRows, capacity)

  /** A forecast of what the cells do, and of what the passes before them cost on every machine. */
  def workNanos: Double = plan.fold(0.0)(_.workNanos) + PlannedJoin.ScanNanos * statedRows.sum +
    Room.TaskNanos * (statistics.passes + 1) * capacity.machines

  /** A scan may skip rows by filters that were only derived, so an unfiltered table's own count is taken if it has one. */
  private def statedRows: Array[Double] = Array.tabulate(block.query.size) { atom =>
    val source = block.sources(block.query.atom(atom).source)
    val filters = source.selection.filters(atom)
    val unfiltered =
      filters.residual.isEmpty && filters.stated.forall(range => range == RangeFilter.notNull(range.column))
    InputScans
      .statedRows(source.plan)
      .filter(_ => unfiltered)
      .fold(statistics.unpruned.get(atom).statedRows)(_.toDouble)
  }
}

private object PlannedJoin {
  private val ScanNanos = 5.0

  def of(
      block: MultiJoin,
      statistics: StatisticsCollector,
      capacity: ClusterCapacity,
      conf: HypercubeConf): PlannedJoin = {
    val plan =
      Option.unless(statistics.isEmpty)(
        new GridPlanner(statistics.query, statistics.profiles, conf.features, capacity).plan)
    new PlannedJoin(block, statistics, capacity, plan)
  }
}
