package hypercube.spark.batch

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import hypercube.core.report.{JoinEstimate, JoinReport, RetryBudgetExhaustedException}
import hypercube.spark.driver.{JoinLedger, RequestHandler, TaskRedirector}
import hypercube.spark.executor.{DriverRequest, FailureReply, MessageSerializer}
import org.apache.spark.sql.hypercube.SparkSchedulerState

/**
 * Charges each fetch of a single cell's rows as it is granted, and refuses one that would pass 1.5 times the estimate.
 * Executors keep what they have fetched, so only their loss, or a task's own error, can use up the fetches.
 *
 * @param mayBeLost if not, as in local mode, a second fetch is no retry: the program has asked for the output twice
 */
private final class SingleCellLedger(
    estimate: JoinEstimate,
    survivors: SurvivorService,
    mayBeLost: Boolean,
    scheduler: SparkSchedulerState)
    extends RequestHandler
    with JoinLedger {
  private val chargedRows = mutable.Map.empty[Long, Long].withDefaultValue(0L)
  private var shuffledBytes = 0L

  /** If a task's own failures use up the reserve, the first of them says more than that. */
  private val failures = mutable.Map.empty[Long, Array[Byte]]

  /** Spark runs a task again whatever its error. One that is in the data would come again, so no row moves for it. */
  private val dataErrors = mutable.Map.empty[Long, Array[Byte]]

  /** The executors that have kept each input. Some may have been lost since. */
  private val keepers = mutable.Map.empty[Int, Set[String]].withDefaultValue(Set.empty)

  /** The executors on which a task has asked for rows. No other has anything to delete. */
  private val visited = mutable.Set.empty[String]

  /** How often each reader has been charged for each input. */
  private val fetches = mutable.Map.empty[(Long, Int), Int].withDefaultValue(0)

  /** An executor that comes later may be a lost machine come back, about to be lost again. */
  private val trusted = scheduler.executors
  private val redirector = new TaskRedirector(scheduler)

  override def answer(request: DriverRequest): Any = synchronized {
    request match {
      case DriverRequest.PlaceCell(task, reader) =>
        visited += task.executor
        if (keepers.nonEmpty && keepers.values.forall(_(task.executor))) redirector.accepted()
        val isLastFetch = mayBeLost && chargedRows(reader) > 0 && !keepers.values.exists(_(task.executor))
        !(isLastFetch && !trusted(task.executor) && redirector.redirect(task, trusted))
      case DriverRequest.ChargeSurvivors(_, _, _, reader) if mayBeLost && dataErrors.contains(reader) =>
        FailureReply(dataErrors(reader))
      case DriverRequest.ChargeSurvivors(task, input, rows, reader) =>
        visited += task.executor
        keepers(input) -= task.executor
        val isAffordable = !mayBeLost || chargedRows(reader) + rows <= 1.5 * estimate.rows
        // A third fetch of one input would take what is in reserve for the others.
        if ((!isAffordable || fetches((reader, input)) >= 2) && redirector.redirect(task, keepers(input))) false
        else if (isAffordable) {
          chargedRows(reader) += rows
          fetches((reader, input)) += 1
          true
        } else {
          val reason = "Fetching the join's rows once more would shuffle over 1.5 times the estimate"
          FailureReply(failures.getOrElse(reader, MessageSerializer.write(new RetryBudgetExhaustedException(reason))))
        }
      case DriverRequest.CellFetched(input, bytes, keeper) =>
        redirector.accepted()
        shuffledBytes += bytes
        keepers(input) ++= keeper
      case DriverRequest.CellFailed(executor, reader, cause, isInTheData) =>
        keepers.mapValuesInPlace((_, executors) => executors - executor)
        (if (isInTheData) dataErrors else failures).getOrElseUpdate(reader, cause)
        ()
      case other => throw new IllegalArgumentException(s"$other is not for a single cell")
    }
  }

  /** The run has ended. Gives the executors that must delete what they have kept. */
  def drop(): Set[String] = synchronized {
    keepers.clear()
    visited.toSet
  }

  override def progress: Double = 0

  override def report(workers: Int, round: Int, phaseMillis: java.util.Map[String, java.lang.Long]): JoinReport = {
    val (rows, bytes) = synchronized((chargedRows.values.sum, shuffledBytes))
    val cellRows = java.util.List.of[java.lang.Long](estimate.workerRowsMax)
    val cellMillis = java.util.List.of(phaseMillis.getOrDefault("join", 0L))
    new JoinReport(workers, round, rows, bytes, cellRows, cellMillis, phaseMillis, survivors.events.asJava)
  }
}
