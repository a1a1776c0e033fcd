package hypercube.spark.exec.grid

import java.util.function.BooleanSupplier

import scala.annotation.tailrec
import scala.jdk.CollectionConverters._

import hypercube.core.join.{AtomCursor, LocalJoin}
import hypercube.core.shuffle.{Slice, SliceRunner, TileBuffer}
import hypercube.spark.runtime.ExecutorRuntime
import org.apache.spark.sql.catalyst.InternalRow

/**
 * Joins slices for a task, on one thread at a time.
 *
 * @param descriptor is used by no other thread, since expressions and the functions of users may have state
 * @param checkCancelled throws if the work is no longer wanted
 * @param pulse is called on the joining thread before each slice, and now and then within one
 */
private[grid] final class SliceJoiner(
    descriptor: JoinTaskDescriptor,
    runtime: ExecutorRuntime,
    checkCancelled: () => Unit,
    pulse: () => Unit)
    extends LocalJoin.Host
    with AutoCloseable {
  private lazy val join = new LocalJoin(descriptor.query, descriptor.order, this, descriptor.batchRows)
  private lazy val output = OutputProjector(descriptor.tuples, descriptor.totals, descriptor.batchRows, join)
  private val cores = math.min(descriptor.cores, runtime.cores)
  private var runner: SliceRunner = _

  def divide(buffer: TileBuffer, slice: Slice, most: Int): Seq[Slice] =
    SliceRunner.divide(buffer, slice, join, cores, most).asScala.toSeq

  /** The rows of the slices that `take` gives, until it gives none. */
  def rows(buffer: TileBuffer, take: () => Option[Slice]): Iterator[InternalRow] =
    output.rows(() => advance(buffer, take))

  /** Gives back the memory of the slice in hand. */
  override def close(): Unit = if (runner != null) {
    runner.close()
    runner = null
  }

  override def condition(condition: Int, cursors: Array[AtomCursor]): BooleanSupplier =
    OutputProjector.condition(descriptor.tuples, condition, cursors, descriptor.settings, this)

  override def batchCondition(condition: Int, cursors: Array[AtomCursor]): LocalJoin.BatchTest =
    new KernelCondition(descriptor.tuples, condition, cursors, descriptor.settings, this)

  override def yieldToOthers(): Unit = {
    runtime.yieldToPasses()
    pulse()
  }

  override def stopIfCancelled(): Unit = checkCancelled()

  @tailrec private def advance(buffer: TileBuffer, take: () => Option[Slice]): Boolean =
    runner != null && runner.next() || {
      take() match {
        case None =>
          close()
          false
        case Some(slice) =>
          if (runner != null && !runner.continueWith(slice)) close()
          stopIfCancelled()
          yieldToOthers()
          if (runner == null) runner = new SliceRunner(buffer, slice, join, cores)
          advance(buffer, take)
      }
    }
}
