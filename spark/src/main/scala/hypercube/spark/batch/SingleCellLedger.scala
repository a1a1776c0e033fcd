package hypercube.spark.batch

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import hypercube.core.report.{JoinEstimate, JoinReport, RetryBudgetExhaustedException}
import hypercube.spark.driver.{JoinLedger, RequestHandler, TaskRedirector}
import hypercube.spark.executor.{DriverRequest, FailureReply, MessageSerializer}
import org.apache.spark.sql.hypercube.SparkSchedulerState

/**
 * Charges each fetch of a single cell's rows as it is granted, and refuses one that would pass 1.5 times the estimate.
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

  /** An executor that comes later may be a lost machine come back, about to be lost again. */
  private val trusted = scheduler.executors
  private val redirector = new TaskRedirector(scheduler)

  override def answer(request: DriverRequest): Any = synchronized {
    request match {
      case DriverRequest.PlaceCell(task, reader) =>
        val isLastFetch = mayBeLost && chargedRows(reader) > 0
        !(isLastFetch && !trusted(task.executor) && redirector.redirect(task, trusted))
      case DriverRequest.ChargeSurvivors(_, reader) if mayBeLost && dataErrors.contains(reader) =>
        FailureReply(dataErrors(reader))
      case DriverRequest.ChargeSurvivors(rows, reader) =>
        if (!mayBeLost || chargedRows(reader) + rows <= 1.5 * estimate.rows) chargedRows(reader) += rows
        else {
          val reason = "Fetching the join's rows once more would shuffle over 1.5 times the estimate"
          FailureReply(failures.getOrElse(reader, MessageSerializer.write(new RetryBudgetExhaustedException(reason))))
        }
      case DriverRequest.CellFetched(bytes) => shuffledBytes += bytes
      case DriverRequest.CellFailed(reader, cause, isInTheData) =>
        (if (isInTheData) dataErrors else failures).getOrElseUpdate(reader, cause)
        ()
      case other => throw new IllegalArgumentException(s"$other is not for a single cell")
    }
  }

  override def progress: Double = 0

  override def report(workers: Int, round: Int, phaseMillis: java.util.Map[String, java.lang.Long]): JoinReport = {
    val (rows, bytes) = synchronized((chargedRows.values.sum, shuffledBytes))
    val cellRows = java.util.List.of[java.lang.Long](estimate.workerRowsMax)
    val cellMillis = java.util.List.of(phaseMillis.getOrDefault("join", 0L))
    new JoinReport(workers, round, rows, bytes, cellRows, cellMillis, phaseMillis, survivors.events.asJava)
  }
}
