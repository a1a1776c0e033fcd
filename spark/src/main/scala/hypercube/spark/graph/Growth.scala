package hypercube.spark.graph

import hypercube.core.error.{CodedException, ErrorCode}
import org.apache.spark.TaskContext
import org.apache.spark.sql.hypercube.{SparkSchedulerState, TaskResources}

/** Holds what one task of a search builds against the executor's memory, so that a search which is too large fails alone. */
private[graph] final class Growth private (task: TaskContext) {
  private val memory = TaskResources.of(task, Some(Long.MaxValue)).memory
  private var reservedBytes = 0L

  /** Leaves room for the arrays to double before the next call. */
  def reached(heapBytes: Long): Unit = {
    SparkSchedulerState.stopIfKilled(task)
    val lacking = 2 * heapBytes - reservedBytes
    if (lacking > 0) {
      if (!memory.tryReserve(lacking)) throw Growth.tooLarge
      reservedBytes += lacking
    }
  }

  private def release(): Unit = {
    memory.release(reservedBytes)
    reservedBytes = 0
  }
}

private[graph] object Growth {
  private val MostElements = 1 << 30

  def watched[T](work: Growth => T): T = {
    val growth = new Growth(TaskContext.get())
    try work(growth)
    finally growth.release()
  }

  /** For work that keeps what it has built until its items have been read. */
  def watchedWhileRead[T](work: Growth => Iterator[T]): Iterator[T] = {
    val growth = new Growth(TaskContext.get())
    TaskContext.get().addTaskCompletionListener[Unit](_ => growth.release())
    work(growth) ++ {
      growth.release()
      Iterator.empty
    }
  }

  /** The next length for an array that needs so many elements. */
  def toHold(elements: Long): Int =
    if (elements > MostElements) throw tooLarge else (2 * elements).max(16).min(MostElements.toLong).toInt

  private def tooLarge = new CodedException(
    ErrorCode.OUT_OF_MEMORY,
    "The accounts that a search of the graph has met do not fit one task's memory. " +
      "Filter the transfers, start from fewer accounts, or give a smaller max_length or max_fanout."
  )
}
