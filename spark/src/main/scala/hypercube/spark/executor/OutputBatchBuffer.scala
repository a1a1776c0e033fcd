package hypercube.spark.executor

import java.io.{ByteArrayOutputStream, DataOutputStream}
import java.util.concurrent.CancellationException

import scala.concurrent.duration._

import org.apache.spark.sql.catalyst.expressions.UnsafeRow

/**
 * Holds a remote attempt's rows until its task reads them. It holds two batches at most: the one that is being filled,
 * and the last that was read, which may have been lost on its way. The joining thread waits while the first is full.
 */
private final class OutputBatchBuffer {
  import OutputBatchBuffer._

  private val bytes = new ByteArrayOutputStream
  private val rows = new DataOutputStream(bytes)
  private val scratch = new Array[Byte](4096)
  private var fields = 0
  private var remap: Option[RemapCommand] = None
  private var end: Option[AttemptEnd] = None
  private var last = OutputBatch(-1, Array.emptyByteArray, 0, None, None)
  private var isClosed = false

  def add(row: UnsafeRow): Unit = synchronized {
    fields = row.numFields
    rows.writeInt(row.getSizeInBytes)
    row.writeToStream(rows, scratch)
    awaitReader(isFull)
  }

  /** Returns when the task has carried the command out. */
  def passOn(command: RemapCommand): Unit = synchronized {
    remap = Some(command)
    awaitReader(remap.isDefined)
  }

  def finish(how: AttemptEnd): Unit = synchronized {
    end = Some(how)
    notifyAll()
  }

  /** Nobody will read any more. */
  def close(): Unit = synchronized {
    isClosed = true
    notifyAll()
  }

  /** Waits a little for a full batch, and then gives what there is, so that the task hears that all is well. */
  def read(number: Long): OutputBatch = synchronized {
    if (number > last.number && last.remap.exists(done => remap.exists(_ eq done))) {
      remap = None
      notifyAll()
    }
    val deadline = LongestWait.fromNow
    while (number > last.number && !isFull && remap.isEmpty && end.isEmpty && deadline.hasTimeLeft()) {
      wait(deadline.timeLeft.toMillis.max(1))
    }
    stopIfClosed()
    if (number > last.number) {
      last = OutputBatch(last.number + 1, bytes.toByteArray, fields, remap, end)
      bytes.reset()
      notifyAll()
    }
    last
  }

  private def isFull: Boolean = bytes.size >= BatchBytes

  private def awaitReader(isNeeded: => Boolean): Unit = if (isNeeded) {
    notifyAll()
    while (isNeeded && !isClosed) wait()
    stopIfClosed()
  }

  private def stopIfClosed(): Unit = if (isClosed) throw new CancellationException("The attempt has been stopped")
}

private object OutputBatchBuffer {
  private val BatchBytes = 256 << 10
  private val LongestWait = 250.millis
}
