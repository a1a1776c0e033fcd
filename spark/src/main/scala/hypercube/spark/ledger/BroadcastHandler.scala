package hypercube.spark.ledger

import scala.collection.mutable

import hypercube.core.report.RetryBudgetExhaustedException
import hypercube.spark.runtime.{DriverRequest, FailureReply, MessageSerializer, RequestHandler, TaskRedirector}
import org.apache.spark.sql.hypercube.SparkSchedulerState

/**
 * Places the tasks of a broadcast block. An executor that is not granted a copy of the small inputs leaves its tasks to those
 * that hold one.
 *
 * @param grant is asked for one more copy, and is told how many executors have one
 */
private[spark] final class BroadcastHandler(scheduler: SparkSchedulerState)(grant: Int => Boolean)
    extends RequestHandler {
  private val holders: mutable.Set[String] = mutable.Set.empty
  private val redirector: TaskRedirector = new TaskRedirector(scheduler)

  def copies: Int = synchronized(holders.size)

  override def answer(request: DriverRequest): Any = request match {
    case DriverRequest.ChargeBroadcast(task) =>
      if (mayHold(task.executor)) {
        redirector.accepted()
        true
      } else if (redirector.redirect(task, synchronized(holders.toSet))) false
      else {
        val reason = "Copying the join's small inputs to one more executor would shuffle over 1.5 times the estimate"
        FailureReply(MessageSerializer.write(new RetryBudgetExhaustedException(reason)))
      }
    case other => throw new IllegalArgumentException(s"$other is not for a broadcast join")
  }

  private def mayHold(executor: String): Boolean =
    synchronized(holders(executor) || grant(holders.size) && holders.add(executor))
}
