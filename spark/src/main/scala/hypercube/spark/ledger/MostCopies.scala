package hypercube.spark.ledger

import java.util.OptionalInt

import hypercube.core.plan.GridPlanner
import hypercube.spark.runtime.{ClusterModel, HypercubeSettings}
import org.apache.spark.sql.classic.SparkSession

/** How often a broadcast and a grid may move one row, and the most cells of that grid. */
private[spark] final case class MostCopies(ofABroadcast: Int, ofAGrid: Int, cells: Int) {
  def exceed(other: MostCopies): Boolean = ofABroadcast > other.ofABroadcast || ofAGrid > other.ofAGrid
}

private[spark] object MostCopies {

  /** A gateway knows them. It may hold the executors of only some, and be given the others while a query runs. */
  private val Machines = "spark.hypercube.gateway.machines"

  /**
   * For the whole cluster, or else for the given workers, so that a bound does not depend on the executors of the moment.
   * A grid copies a row to each cell at most. On a cluster, its estimate may have a reserve of less than as much again.
   *
   * A grid may have several cells for each executor, but seldom copies a row to so many. One that would is planned again.
   */
  def of(session: SparkSession): MostCopies = {
    val cluster = ClusterModel.of(session.sparkContext)
    val workers = HypercubeSettings.tuning(session.sessionState.conf).workers
    val machines =
      if (cluster.sharesDriversProcess) 1 else session.sessionState.conf.getConfString(Machines, "1").trim.toInt
    val executors = cluster.executors.max(machines)
    val cells = workers.getOrElse(executors.max(GridPlanner.mostCells(OptionalInt.empty, 1)))
    MostCopies(
      (cluster.movesToDriver + executors).max(workers.fold(0)(_ + 1)),
      if (cluster.canLoseExecutors) 2 * cells else cells,
      cells)
  }
}
