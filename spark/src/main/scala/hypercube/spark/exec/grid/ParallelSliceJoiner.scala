package hypercube.spark.exec.grid

import java.util.concurrent.{
  CancellationException,
  CompletableFuture,
  ConcurrentLinkedQueue,
  LinkedBlockingQueue,
  Semaphore
}
import java.util.concurrent.atomic.AtomicReference

import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.util.Using

import hypercube.core.shuffle.{Slice, TileBuffer}
import hypercube.spark.runtime.{ExecutorRuntime, SharedCores}
import org.apache.spark.TaskContext
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.UnsafeRow
import org.apache.spark.sql.hypercube.SparkSchedulerState

/**
 * Joins a task's slices on the task's own thread and, once the task has proved long, also on the executor's idle cores.
 * A join's tasks are counted from a forecast, which may be far too low, and Spark cannot add any to a running stage.
 *
 * All threads take slices from one queue, and the extra threads hand their rows to the task's. A run ends only when all
 * of them have, so the scheduler sees just a faster task. An error on any thread fails the task.
 *
 * @param ownCopy gives a descriptor that shares no expression with any other
 */
private[grid] final class ParallelSliceJoiner(
    descriptor: JoinTaskDescriptor,
    ownCopy: () => JoinTaskDescriptor,
    runtime: ExecutorRuntime,
    task: TaskContext) {
  import ParallelSliceJoiner._

  private val cores = math.min(descriptor.cores, runtime.cores)
  private val sharesFrom = descriptor.aloneFor.fromNow
  private val failure = new AtomicReference[Throwable]
  private val own = new SliceJoiner(descriptor, runtime, () => stopIfCancelled(), () => run.foreach(_.addThreads()))
  private val unused = new ConcurrentLinkedQueue[SliceJoiner]
  private var run: Option[Run] = None

  /** How many cores could join for this task beside its own. */
  def idleCores: Int = if (sharesFrom.isOverdue()) math.max(0, cores - SharedCores.joiningThreads.get) else 0

  /** The rows of a run of slices. The run before must have been ended. */
  def rows(buffer: TileBuffer, slices: Seq[Slice]): Iterator[InternalRow] = {
    val most = if (cores == 1) 1 else SlicesPerCore * cores / slices.size
    stages(slices).flatMap { stage =>
      run = Some(new Run(buffer, if (most > 1) stage.flatMap(own.divide(buffer, _, most)) else stage))
      run.get
    }
  }

  /** Returns when nothing here uses the run's tiles any more. A run that was not read to its end must be the last. */
  def endRun(): Unit = {
    run.foreach(_.stopThreads())
    run = None
    own.close()
  }

  private def stopIfCancelled(): Unit = {
    SparkSchedulerState.stopIfKilled(task)
    if (failure.get != null) throw failure.get
  }

  private final class Run(buffer: TileBuffer, slices: Seq[Slice]) extends Iterator[InternalRow] {
    private val waiting = new ConcurrentLinkedQueue(slices.asJava)
    private val ownRows = own.rows(buffer, () => Option(waiting.poll()))
    private val messages = new LinkedBlockingQueue[Message]
    private val room = new Semaphore(BatchesPerCore * cores)

    /** The extra threads whose end has yet to be heard of. */
    private val threads = mutable.Map.empty[Thread, CompletableFuture[Unit]]
    private var received: Iterator[InternalRow] = Iterator.empty

    /** The extra threads' rows go first, so that those seldom wait. */
    override def hasNext: Boolean = {
      while (!received.hasNext && !(messages.isEmpty && ownRows.hasNext) && threads.nonEmpty) {
        messages.take() match {
          case Ended(thread) => threads -= thread
          case Rows(rows) =>
            room.release()
            received = rows.iterator
        }
        stopIfCancelled()
      }
      received.hasNext || ownRows.hasNext
    }

    override def next(): InternalRow = if (hasNext && received.hasNext) received.next() else ownRows.next()

    def addThreads(): Unit = if (!waiting.isEmpty) {
      for (_ <- 0 until idleCores) {
        val joiner =
          Option(unused.poll()).getOrElse(new SliceJoiner(ownCopy(), runtime, () => stopIfCancelled(), () => ()))
        val ended = new CompletableFuture[Unit]
        val thread = new Thread(() => assist(joiner, ended), s"hypercube-join for task ${task.taskAttemptId()}")
        thread.setDaemon(true)
        thread.start()
        SharedCores.joiningThreads.incrementAndGet()
        threads(thread) = ended
      }
    }

    /** Waits even if the task has been interrupted. */
    def stopThreads(): Unit = if (threads.nonEmpty) {
      failure.compareAndSet(null, new CancellationException("The task has ended"))
      threads.keys.foreach(_.interrupt())
      threads.values.foreach(_.join())
    }

    /** An extra thread gives its core up, after the slice in hand, when a task comes that needs it. */
    private def assist(joiner: SliceJoiner, ended: CompletableFuture[Unit]): Unit = {
      def take() = if (SharedCores.joiningThreads.get > cores) None else Option(waiting.poll())
      def join(): Unit = Using.resource(joiner)(joiner => send(joiner.rows(buffer, () => take())))
      try ExecutorRuntime.actingFor(task, failure.get != null)(join())
      catch { case cause: Throwable => failure.compareAndSet(null, cause) }
      finally {
        SharedCores.joiningThreads.decrementAndGet()
        unused.add(joiner)
        ended.complete(())
        messages.add(Ended(Thread.currentThread))
      }
    }

    private def send(rows: Iterator[InternalRow]): Unit = {
      val batch = mutable.ArrayBuffer.empty[InternalRow]
      var bytes = 0L
      def flush(): Unit = {
        room.acquire()
        messages.add(Rows(batch.toArray))
        batch.clear()
        bytes = 0
      }
      for (row <- rows) {
        batch += row.copy()
        bytes += RowOverheadBytes + row.asInstanceOf[UnsafeRow].getSizeInBytes
        if (bytes >= BatchBytes) flush()
      }
      if (batch.nonEmpty) flush()
    }
  }
}

private[grid] object ParallelSliceJoiner {
  private val SlicesPerCore = 4
  private val BatchesPerCore = 4
  private val BatchBytes = 64 << 10
  private val RowOverheadBytes = 64

  /**
   * Cuts a run wherever a slice may have to wait for the memory of the one before. If the task's thread waited so while
   * extra threads held that memory, it would not read their rows, and they would never finish.
   */
  private def stages(slices: Seq[Slice]): Iterator[Seq[Slice]] = Iterator.unfold(slices) { rest =>
    rest.headOption.map { first =>
      rest.span(slice => if (first.sharesIndexes) slice.hasRegionsOf(first) else !slice.sharesIndexes)
    }
  }

  private sealed trait Message
  private final case class Rows(rows: Array[InternalRow]) extends Message
  private final case class Ended(thread: Thread) extends Message
}
