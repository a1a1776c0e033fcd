package hypercube.spark.executor

import java.nio.ByteBuffer
import java.util.concurrent.TimeoutException

import scala.annotation.tailrec
import scala.concurrent.{Await, Future}
import scala.concurrent.duration._
import scala.jdk.FutureConverters._
import scala.util.{Failure, Try}

import hypercube.core.error.{CodedException, ErrorCode}
import hypercube.core.schedule.slices.TaskAttempt
import org.apache.spark.TaskContext
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.UnsafeRow
import org.apache.spark.sql.hypercube.{DetachedTask, PeerAddress, SparkSchedulerState}

/**
 * Has another executor join for a task, and reads the rows in batches, one ahead.
 *
 * Batches come straight from that executor. If it does not answer they come by way of the driver, which either reaches
 * it or finds that it is lost. So a broken link between two executors fails no task.
 */
private final class RemoteAttemptReader(
    round: Int,
    val attempt: TaskAttempt,
    task: TaskContext,
    remap: RemapCommand => Unit)
    extends AttemptOutput {
  import RemoteAttemptReader._

  private val runtime = ExecutorRuntime.here
  private var peer: Option[PeerAddress] = None
  private var relaysUntil = Deadline.now
  private var batch = OutputBatch(-1, Array.emptyByteArray, 0, None, None)
  private var unread = ByteBuffer.wrap(batch.rows)
  private var ahead: Option[Future[Array[Byte]]] = None
  private var rows, bytes = 0L
  private var isClosed = false

  /** False if that executor cannot load the query's classes. A failure means that it could not be reached. */
  def start(): Try[Boolean] =
    await(relay(RemoteAttemptCommand.Start(DetachedTask.propertiesOf(task))), None).map { answer =>
      peer = MessageSerializer.read[Option[PeerAddress]](answer)
      peer.isDefined
    }

  override def hasNext: Boolean = {
    SparkSchedulerState.stopIfKilled(task)
    while (!unread.hasRemaining && batch.end.isEmpty) readBatch()
    if (!unread.hasRemaining) batch.end.get match {
      case failed: AttemptEnd.Failed =>
        throw RemoteFailure.mark(
          MessageSerializer.read[Throwable](failed.cause),
          s"executor ${attempt.executor}, which was joining for the task")
      case _ => stop()
    }
    unread.hasRemaining
  }

  override def next(): InternalRow = {
    if (!hasNext) throw new NoSuchElementException
    val (row, data) = (new UnsafeRow(batch.fields), new Array[Byte](unread.getInt))
    unread.get(data)
    row.pointTo(data, data.length)
    rows += 1
    row
  }

  override def movedTo: Option[String] = batch.end.collect { case AttemptEnd.Moved(executor) => executor }

  override def isAtWork: Boolean =
    batch.end.collect { case AttemptEnd.Failed(_, wasAtWork) => wasAtWork }.contains(true)

  /** If this does not get through, the driver has lost this executor, and stops the attempt for that reason. */
  override def stop(): Unit = if (!isClosed) {
    isClosed = true
    Try(runtime.ask[Any](round, DriverRequest.RemoteAttemptClosed(attempt, rows, bytes)))
  }

  override def abandon(wasKilled: Boolean): Unit = stop()

  private def readBatch(): Unit = {
    val read = RemoteAttemptCommand.Read(batch.number + 1)
    val answer = ahead
      .orElse(askDirectly(read))
      .flatMap(await(_, Some(Silence.fromNow)).fold(_ => { relaysUntil = RelayTime.fromNow; None }, Some(_)))
      .getOrElse(await(relay(read), None).fold(cause => throw lost(cause), identity))
    batch = MessageSerializer.read[OutputBatch](answer)
    require(batch.number == read.batch, s"Batch ${batch.number} has come in place of ${read.batch}")
    unread = ByteBuffer.wrap(batch.rows)
    bytes += batch.rows.length
    batch.remap.foreach(remap)
    ahead = if (batch.end.isEmpty) askDirectly(RemoteAttemptCommand.Read(batch.number + 1)) else None
  }

  private def askDirectly(command: RemoteAttemptCommand): Option[Future[Array[Byte]]] =
    peer.filter(_ => !relaysUntil.hasTimeLeft()).map { address =>
      val message = MessageSerializer.write(ExecutorCommand.ForRemoteAttempt(round, attempt, command))
      runtime.peers.ask(address, round, isRequest = true, message).asScala
    }

  private def relay(command: RemoteAttemptCommand): Future[Array[Byte]] =
    Future(runtime.ask[Array[Byte]](round, DriverRequest.ToRemoteAttempt(attempt, command)))(runtime.waitingThreads)

  /** Spark may kill a task without interrupting it, so the flag is looked at meanwhile. */
  @tailrec private def await[T](answer: Future[T], deadline: Option[Deadline]): Try[T] = {
    Try(Await.ready(answer, CheckKilledEvery))
    SparkSchedulerState.stopIfKilled(task)
    answer.value match {
      case Some(outcome) => outcome
      case None if deadline.exists(_.isOverdue()) => Failure(new TimeoutException)
      case None => await(answer, deadline)
    }
  }

  private def lost(cause: Throwable): Throwable = new CodedException(
    ErrorCode.WORKERS_LOST,
    s"Executor ${attempt.executor} was joining for a task on another, and no longer answers. Run the query again.",
    cause)
}

private object RemoteAttemptReader {

  /** A living executor answers within a quarter of a second, if only with an empty batch. */
  private val Silence = 3.seconds

  /** For so long after a silence, batches come by way of the driver. */
  private val RelayTime = 30.seconds

  private val CheckKilledEvery = 100.millis
}
