package hypercube.spark.executor

import java.io.ObjectStreamException
import java.util.Properties
import java.util.concurrent.ConcurrentHashMap

import scala.concurrent.{Future, Promise}
import scala.jdk.CollectionConverters._
import scala.util.Try
import scala.util.control.NonFatal

import hypercube.core.schedule.slices.TaskAttempt
import org.apache.spark.TaskContext
import org.apache.spark.sql.catalyst.expressions.UnsafeRow
import org.apache.spark.sql.hypercube.{DetachedTask, PeerAddress}

/**
 * The attempts that this executor joins for tasks on other executors. Each has a thread, and lasts until the driver
 * stops it or drops its round. It never tells the scheduler that it has failed or was stopped: its task does that.
 */
private final class RemoteAttempts(runtime: ExecutorRuntime) {
  private val running = new ConcurrentHashMap[(Int, TaskAttempt), Runner]().asScala

  def handle(round: Int, attempt: TaskAttempt, command: RemoteAttemptCommand): Future[Any] = command match {
    case RemoteAttemptCommand.Start(properties) =>
      val runner = new Runner(runtime.round(round), attempt, properties)
      running((round, attempt)) = runner
      runner.start()
    case RemoteAttemptCommand.Read(batch) =>
      Future(running((round, attempt)).output.read(batch))(runtime.waitingThreads)
    case RemoteAttemptCommand.Stop => Future.successful(stop((round, attempt)))
  }

  def drop(round: Int): Unit = running.keys.filter(_._1 == round).foreach(stop)

  private def stop(key: (Int, TaskAttempt)): Unit = running.remove(key).foreach(_.stop())

  private final class Runner(round: ExecutorJoinState, attempt: TaskAttempt, properties: Properties) {
    val output = new OutputBatchBuffer
    private val task = new DetachedTask(attempt.partition, properties)
    private val started = Promise[Option[PeerAddress]]()

    def start(): Future[Option[PeerAddress]] = {
      val thread = new Thread(() => task.run(run), s"hypercube-remote-join for task ${attempt.task}")
      thread.setDaemon(true)
      thread.setContextClassLoader(round.classLoader)
      thread.start()
      started.future
    }

    /** Does not wait for the thread, which ends at its next row or slice. */
    def stop(): Unit = {
      task.kill()
      output.close()
    }

    private def run(context: TaskContext): Unit =
      try {
        val descriptor = runtime.ask[JoinTaskDescriptor](round.id, DriverRequest.Descriptor)
        val local = new LocalAttempt(descriptor, attempt, context, output.passOn)
        started.success(Some(runtime.peers.address))
        join(local, context)
      } catch {
        case _: ClassNotFoundException | _: LinkageError | _: ObjectStreamException => started.trySuccess(None)
        case cause: Throwable => started.tryFailure(new IllegalStateException(cause.toString))
      }

    private def join(local: LocalAttempt, context: TaskContext): Unit =
      try {
        local.foreach(row => output.add(row.asInstanceOf[UnsafeRow]))
        output.finish(local.movedTo.fold[AttemptEnd](AttemptEnd.Done)(AttemptEnd.Moved))
      } catch {
        case cause: Throwable =>
          val end = AttemptEnd.Failed(RemoteAttempts.serialise(cause), local.isAtWork)
          try {
            local.abandon(context.isInterrupted())
            RemoteFailure.announce(cause)
          } finally output.finish(end)
      }
  }
}

private object RemoteAttempts {

  /** A fatal error travels as text, since Spark would shut the task's executor down for it. */
  private def serialise(cause: Throwable): Array[Byte] = NonFatal
    .unapply(cause)
    .flatMap(ordinary => Try(MessageSerializer.write(ordinary)).toOption)
    .getOrElse(MessageSerializer.write(new IllegalStateException(s"A remote attempt has failed: $cause")))
}
