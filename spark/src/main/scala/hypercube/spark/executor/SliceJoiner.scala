package hypercube.spark.executor

import java.util.Queue
import java.util.function.BooleanSupplier

import scala.annotation.tailrec

import hypercube.core.join.{AtomCursor, LocalJoin}
import hypercube.core.shuffle.{Slice, SliceRunner, TileBuffer}
import org.apache.spark.TaskContext
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.hypercube.SparkSchedulerState

/** Joins slices for a task, on one thread at a time. */
private final class SliceJoiner(descriptor: JoinTaskDescriptor, runtime: ExecutorRuntime, task: TaskContext)
    extends LocalJoin.Host {
  private lazy val join = new LocalJoin(descriptor.query, descriptor.order, this, descriptor.batchRows)
  private lazy val output = OutputProjector(descriptor.tuples, descriptor.totals, descriptor.batchRows, join)
  private var runner: SliceRunner = _

  /** The rows of the slices, which are taken from the queue as they are needed. */
  def rows(buffer: TileBuffer, slices: Queue[Slice]): Iterator[InternalRow] = output.rows(() => advance(buffer, slices))

  /** Gives back the memory of the slice in hand. */
  def close(): Unit = if (runner != null) {
    runner.close()
    runner = null
  }

  override def condition(condition: Int, cursors: Array[AtomCursor]): BooleanSupplier =
    OutputProjector.condition(descriptor.tuples, condition, cursors, this)

  override def yieldToOthers(): Unit = runtime.yieldToPasses()

  override def stopIfCancelled(): Unit = SparkSchedulerState.stopIfKilled(task)

  @tailrec private def advance(buffer: TileBuffer, slices: Queue[Slice]): Boolean =
    runner != null && runner.next() || {
      close()
      val slice = slices.poll()
      slice != null && {
        stopIfCancelled()
        runner = new SliceRunner(buffer, slice, join, runtime.cores)
        advance(buffer, slices)
      }
    }
}
