package hypercube.spark.round

import hypercube.core.plan.{Capacity, Estimates, Plan, Planner}
import hypercube.core.survey.Survey
import hypercube.core.tile.Range
import hypercube.spark.recognise.Block

/**
 * A block's plan for the cluster as it is, before anything has been written.
 *
 * @param plan None if some atom has no rows
 */
private[spark] final class Draft private (
    block: Block,
    survey: Survey,
    val capacity: Capacity,
    val plan: Option[Plan]) {

  def estimates: Estimates = new Estimates(survey, statedRows, capacity)

  /** A forecast of what the cells do, and of what the passes before them cost on every machine. */
  def workNanos: Double = plan.fold(0.0)(_.workNanos) + Draft.ScanNanos * statedRows.sum +
    Room.TaskNanos * (survey.passes + 1) * capacity.machines

  /** A scan may skip rows by filters that were only derived, so an unfiltered table's own count is taken if it has one. */
  private def statedRows: Array[Double] = Array.tabulate(block.query.size) { atom =>
    val source = block.sources(block.query.atom(atom).source)
    val filters = source.selection.filters(atom)
    val unfiltered = filters.residual.isEmpty && filters.stated.forall(range => range == Range.notNull(range.column))
    Scans.statedRows(source.plan).filter(_ => unfiltered).fold(survey.unpruned.get(atom).statedRows)(_.toDouble)
  }
}

private object Draft {
  private val ScanNanos = 5.0

  def of(block: Block, survey: Survey, capacity: Capacity, tuning: Tuning): Draft = {
    val plan = Option.unless(survey.isEmpty)(new Planner(survey.query, survey.profiles, tuning.means, capacity).plan)
    new Draft(block, survey, capacity, plan)
  }
}
