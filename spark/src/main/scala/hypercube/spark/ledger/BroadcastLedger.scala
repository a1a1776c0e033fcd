package hypercube.spark.ledger

import scala.collection.mutable

import hypercube.core.report.{JoinEstimate, JoinReport, RetryBudgetExhaustedException}
import hypercube.spark.runtime.{DriverRequest, FailureReply, MessageSerializer, RequestHandler, TaskRedirector}
import org.apache.spark.sql.hypercube.SparkSchedulerState
import org.apache.spark.util.LongAccumulator

/**
 * Counts the copies that are made of a broadcast block's small inputs: one for the driver, which gathers them, and one for
 * each executor that joins. An executor whose copy would pass 1.5 times the estimate leaves its tasks to the others.
 *
 * @param rows what the driver has gathered, with its `bytes`
 * @param gatherings 1, or 0 if the driver is the only executor
 */
private[spark] final class BroadcastLedger(
    estimate: JoinEstimate,
    rows: LongAccumulator,
    bytes: LongAccumulator,
    gatherings: Int,
    scheduler: SparkSchedulerState)
    extends RequestHandler
    with JoinLedger {
  private val holders = mutable.Set.empty[String]
  private val redirector = new TaskRedirector(scheduler)

  override def answer(request: DriverRequest): Any = request match {
    case DriverRequest.ChargeBroadcast(task) =>
      if (charge(task.executor)) {
        redirector.accepted()
        true
      } else if (redirector.redirect(task, synchronized(holders.toSet))) false
      else {
        val reason = "Copying the join's small inputs to one more executor would shuffle over 1.5 times the estimate"
        FailureReply(MessageSerializer.write(new RetryBudgetExhaustedException(reason)))
      }
    case other => throw new IllegalArgumentException(s"$other is not for a broadcast join")
  }

  override def progress: Double = 0

  override def report(workers: Int, round: Int, phaseMillis: java.util.Map[String, java.lang.Long]): JoinReport = {
    val cells = synchronized(holders.size)
    def ofEachCell(figure: Long) = java.util.Collections.nCopies[java.lang.Long](cells, figure)
    val (cellRows, cellMillis) = (ofEachCell(rows.sum), ofEachCell(phaseMillis.getOrDefault("join", 0L)))
    val copies = gatherings + cells
    val events = java.util.List.of[JoinReport.Event]()
    new JoinReport(workers, round, copies * rows.sum, copies * bytes.sum, cellRows, cellMillis, phaseMillis, events)
  }

  private def charge(executor: String): Boolean = synchronized {
    if ((gatherings + holders.size + 1) * rows.sum <= 1.5 * estimate.rows) holders += executor
    holders(executor)
  }
}
