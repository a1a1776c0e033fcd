package hypercube.spark.executor

import scala.annotation.tailrec
import scala.concurrent.duration._
import scala.util.{Success, Try}

import hypercube.core.error.{CodedException, ErrorCode}
import hypercube.core.join.JoinOrder
import hypercube.core.query.JoinQuery
import hypercube.core.schedule.slices.TaskAttempt
import hypercube.core.shuffle.TileSchema
import hypercube.core.tile.ColumnarRows
import hypercube.spark.recognise.{GroupedOutput, TupleExpressions}
import org.apache.spark.{Partition, TaskContext}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.execution.SQLExecution

/**
 * What every task of a round's join needs.
 *
 * @param execution the SQL query that began the round, if one did
 * @param mappedBytes of all the tiles
 * @param cellBytes the most memory that one cell may hold
 * @param cores how many tasks an executor can run at once
 * @param aloneFor how long a task runs before idle cores join for it
 */
final case class JoinTaskDescriptor(
    round: Int,
    execution: Option[String],
    query: JoinQuery,
    order: JoinOrder,
    schemas: java.util.List[TileSchema],
    tuples: TupleExpressions,
    totals: Option[GroupedOutput],
    splits: Int,
    mappedBytes: Long,
    cellBytes: Long,
    batchRows: Int,
    cores: Int,
    aloneFor: FiniteDuration)

/**
 * One task of the join: the tuples of whichever slices the scheduler gives it.
 *
 * The task first asks for work on its own executor. If the scheduler needs it on another, it makes a remote attempt
 * there, and gives that attempt's rows as its own. So it does not matter where Spark has started it.
 */
final class JoinTask(descriptor: JoinTaskDescriptor, scan: RDD[ColumnarRows], index: Int, task: TaskContext)
    extends Iterator[InternalRow] {
  private val runtime = ExecutorRuntime.here
  private val round = runtime.roundOfTask(descriptor.round)
  private val here = round.server.executor
  private lazy val movesUntil = JoinTask.LongestMove.fromNow

  private var output: AttemptOutput = local(mayMove = true)
  private var done = false
  private var failure: Option[Throwable] = None

  task.addTaskFailureListener((_, cause) => failure = Some(cause))
  task.addTaskCompletionListener[Unit](_ => finish())

  @tailrec override def hasNext: Boolean = output.hasNext || (output.movedTo match {
    case Some(executor) =>
      moveTo(executor)
      hasNext
    case None =>
      done = true
      false
  })

  override def next(): InternalRow = if (hasNext) output.next() else throw new NoSuchElementException

  /** If that executor cannot be reached, the task asks the scheduler again, which may by then know that it is lost. */
  private def moveTo(executor: String): Unit =
    if (executor == here) output = local(movesUntil.hasTimeLeft())
    else {
      val remote = new RemoteAttemptReader(round.id, attemptOn(executor, movesUntil.hasTimeLeft()), task, remap)
      output = remote
      val started = remote.start()
      if (started != Success(true)) {
        abandon()
        if (started.isFailure) Thread.sleep(JoinTask.PauseMillis)
        output = local(started.isFailure && movesUntil.hasTimeLeft())
      }
    }

  private def local(mayMove: Boolean) = new LocalAttempt(descriptor, attemptOn(here, mayMove), task, remap)

  private def attemptOn(executor: String, mayMove: Boolean): TaskAttempt = {
    val reader = JoinTask.reader(task, descriptor.execution)
    new TaskAttempt(index, task.taskAttemptId(), here, executor, reader, runtime.serials.incrementAndGet(), mayMove)
  }

  private def remap(command: RemapCommand): Unit = {
    val passResult =
      runtime.run(
        MessageSerializer.read[ScanTaskDescriptor](command.scanTask),
        command.split,
        scan.iterator(MessageSerializer.read[Partition](command.partition), task))
    runtime.ask[Any](round.id, DriverRequest.Remapped(passResult.result.get.asInstanceOf[MapPassResult]))
  }

  private def finish(): Unit = if (!done) {
    if (task.isFailed() || task.isInterrupted()) abandon() else stopEarly()
  }

  private def abandon(): Unit = {
    val cause = failure.filter(_ => output.isAtWork)
    output.abandon(task.isInterrupted())
    // If this does not get through, the driver finds out when the task has ended.
    Try(runtime.ask[Any](round.id, DriverRequest.Failed(output.attempt, cause.map(MessageSerializer.write))))
  }

  private def stopEarly(): Unit = {
    output.stop()
    if (!runtime.ask[Boolean](round.id, DriverRequest.StoppedEarly(output.attempt))) {
      val reason = s"Executor ${output.attempt.executor} was lost, and the rows that it gave will be joined again."
      throw new CodedException(ErrorCode.WORKERS_LOST, reason)
    }
  }
}

private object JoinTask {

  /**
   * Waiting for the right executor costs time, but joining on the wrong one may exhaust the retry budget and fail the
   * query. So this limit is long, and only serves to prevent a deadlock.
   */
  private val LongestMove = 10.minutes

  private val PauseMillis = 50L

  /**
   * Identifies who reads the output, and is equal for a task and any task that redoes it. The round's own query reads
   * each partition once, though it may recompute a lost output under a new stage. Any other program may read one
   * partition from several of its own, and each of those counts as a new reader.
   */
  def reader(task: TaskContext, own: Option[String]): Long = {
    val execution = Option(task.getLocalProperty(SQLExecution.EXECUTION_ID_KEY))
    val partition = if (execution.isDefined && execution == own) 0 else task.partitionId()
    (execution.fold(-1L - task.stageId())(_.toLong) << 32) + partition
  }
}
