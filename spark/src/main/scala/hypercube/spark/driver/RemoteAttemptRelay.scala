package hypercube.spark.driver

import java.util.concurrent.ConcurrentHashMap

import scala.concurrent.{ExecutionContext, Future}
import scala.jdk.CollectionConverters._

import hypercube.core.schedule.slices.TaskAttempt
import hypercube.spark.executor.{ExecutorCommand, RemoteAttemptCommand}

/**
 * The driver's part in one round's remote attempts. It passes a task's commands on to the executor that joins for it,
 * and stops an attempt whose task has closed it or was lost.
 *
 * @param query is told of the rows that tasks have read from other executors
 */
private final class RemoteAttemptRelay(runtime: DriverRuntime, round: Int, query: QueryListener) {
  private val open = ConcurrentHashMap.newKeySet[TaskAttempt]().asScala

  /** Fails if the attempt's executor is lost, or has yet to run a task of ours and has no slot for one just now. */
  def pass(attempt: TaskAttempt, command: RemoteAttemptCommand): Future[Array[Byte]] = command match {
    case _: RemoteAttemptCommand.Start =>
      open += attempt
      greet(attempt.executor).flatMap(_ => start(attempt, command))(ExecutionContext.parasitic)
    case _ => send(attempt, command)
  }

  def closed(attempt: TaskAttempt, rows: Long, bytes: Long): Unit = {
    stop(attempt)
    query.moved(rows)
    query.sent(0, bytes)
  }

  def executorLost(executor: String): Unit = open.filter(_.taskExecutor == executor).foreach(stop)

  /** An attempt that was closed in the meantime is stopped again, since an executor takes its commands in order. */
  private def start(attempt: TaskAttempt, command: RemoteAttemptCommand): Future[Array[Byte]] = {
    val started = send(attempt, command)
    if (!open(attempt) || !runtime.membership.executors(attempt.taskExecutor)) stop(attempt)
    started
  }

  private def stop(attempt: TaskAttempt): Unit = {
    open -= attempt
    send(attempt, RemoteAttemptCommand.Stop)
  }

  private def send(attempt: TaskAttempt, command: RemoteAttemptCommand): Future[Array[Byte]] =
    runtime.ask(attempt.executor, ExecutorCommand.ForRemoteAttempt(round, attempt, command))

  /** An executor takes commands only after it has run a task of ours. */
  private def greet(executor: String): Future[Any] =
    if (runtime.executorMemory.contains(executor)) Future.unit
    else Future(runtime.greetExecutors())(RemoteAttemptRelay.OwnThread)
}

private object RemoteAttemptRelay {

  /** The thread inherits no job's properties, so no query's cancellation reaches its job. */
  private val OwnThread = ExecutionContext.fromExecutor { work =>
    val thread = new Thread(null, work, "hypercube-greeting", 0, false)
    thread.setDaemon(true)
    thread.start()
  }
}
