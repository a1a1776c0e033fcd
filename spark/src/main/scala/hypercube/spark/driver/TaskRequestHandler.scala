package hypercube.spark.driver

import scala.concurrent.ExecutionContext
import scala.jdk.CollectionConverters._
import scala.jdk.FutureConverters._

import hypercube.core.error.{CodedException, ErrorCode}
import hypercube.core.schedule.slices.{JoinStageScheduler, SchedulerReply}
import hypercube.spark.executor._

/**
 * Answers the tasks of one round's join: what to do next, and where the map outputs are.
 *
 * @param onClaim is told of each request for work, and how long the slice before it waited for tiles
 */
private final class TaskRequestHandler(
    joinScheduler: JoinStageScheduler,
    runtime: DriverRuntime,
    outputs: MapOutputRegistry,
    descriptor: JoinTaskDescriptor,
    query: QueryListener,
    onClaim: Long => Unit)
    extends RequestHandler {
  private val relay = new RemoteAttemptRelay(runtime, descriptor.round, query)

  /** The last failure of a task. If failures use up the retry budget, this error says more than the exhaustion does. */
  @volatile private var failure: Option[Array[Byte]] = None

  /** Once one task has found the retry budget spent, all are told so, and none goes on with a job that must fail. */
  @volatile private var exhaustion: Option[SchedulerReply.Exhausted] = None

  override def answer(request: DriverRequest): Any = request match {
    // Spark may retry a lost executor's task before the membership has told of that loss.
    case next: DriverRequest.NextSlices if joinScheduler.isRetry(next.attempt) =>
      runtime.membership.refresh().asScala.map(_ => assign(next))(ExecutionContext.global)
    case next: DriverRequest.NextSlices => assign(next)
    case DriverRequest.Descriptor => descriptor
    case DriverRequest.Failed(attempt, cause) =>
      failure = cause.orElse(failure)
      joinScheduler.failed(attempt)
    case DriverRequest.StoppedEarly(attempt) => joinScheduler.stoppedEarly(attempt)
    case DriverRequest.Refetch(executor, rows, bytes) =>
      if (joinScheduler.refetch(executor, rows, bytes)) ()
      else refuse("Fetching damaged or broken-off blocks again would shuffle more than 1.5 times the estimate")
    case locate: DriverRequest.Locate => outputs.locate(locate)
    case DriverRequest.Remapped(again) => outputs.remapped(again)
    case DriverRequest.ToRemoteAttempt(attempt, command) => relay.pass(attempt, command)
    case DriverRequest.RemoteAttemptClosed(attempt, rows, bytes) => relay.closed(attempt, rows, bytes)
    case other => throw new IllegalArgumentException(s"$other is not for a round")
  }

  /** Recovery begins here. The executor's slices wait for other attempts, and its splits are mapped again. */
  override def executorLost(executor: String): Unit = {
    joinScheduler.executorLost()
    outputs.forgetLostExecutors()
    relay.executorLost(executor)
  }

  /** The run has ended, and the executors have deleted their outputs. */
  def dropped(): Unit = {
    joinScheduler.dropped()
    outputs.dropped()
    failure = None
    exhaustion = None
  }

  private def assign(request: DriverRequest.NextSlices): Any = {
    val attempt = request.attempt
    exhaustion.getOrElse[SchedulerReply](joinScheduler.claim(attempt, request.held.map(Int.box).toSet.asJava)) match {
      case exhausted: SchedulerReply.Exhausted =>
        exhaustion = Some(exhausted)
        refuse(exhausted.reason)
      case reply =>
        if (reply.isInstanceOf[SchedulerReply.Superfluous]) {
          runtime.reschedule(attempt.task, "Another attempt has joined its slices")
        }
        onClaim(request.fetchMillis)
        val isWork = reply.isInstanceOf[SchedulerReply.Work]
        Assignment(reply, if (isWork) joinScheduler.extend(attempt, request.most - 1).asScala.toArray else Array.empty)
    }
  }

  private def refuse(reason: String): FailureReply = FailureReply(
    failure.getOrElse(MessageSerializer.write(new CodedException(ErrorCode.SLACK_EXHAUSTED, reason))))
}
