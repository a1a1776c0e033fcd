package hypercube.spark.limits

import hypercube.core.error.{CodedException, ErrorCode}
import hypercube.core.shuffle.MemoryBudget
import hypercube.core.vector.spill.MemoryReservation
import org.apache.spark.TaskContext

/**
 * One task's part of the heap that an executor's tasks may fill with rows for the driver. A reply cannot spill, and Spark
 * counts neither it nor the two copies that it makes to send it.
 */
final class ReplyBudget(task: TaskContext) {
  private val memory = new MemoryReservation(ReplyBudget.shared)

  task.addTaskCompletionListener[Unit](_ => memory.close())

  /** Whether the reply may have so many bytes in all. */
  def admits(bytes: Long): Boolean = bytes <= ReplyBudget.AlwaysAdmittedBytes || memory.tryGrowTo(bytes)

  def require(bytes: Long): Unit = if (!admits(bytes)) {
    throw new CodedException(
      ErrorCode.LIMIT_REACHED,
      f"An executor has no room for more rows of a result: its tasks may hold ${ReplyBudget.SharedBytes}%,d bytes of them. " +
        "Ask for fewer rows or smaller partitions, or write the result to files with CALL run."
    )
  }
}

private object ReplyBudget {
  private val SharedBytes: Long = Runtime.getRuntime.maxMemory / 6

  /** So large results cannot keep small ones out. */
  private val AlwaysAdmittedBytes: Long = Runtime.getRuntime.maxMemory / 512

  private val shared: MemoryBudget = new MemoryBudget {
    override def tryReserve(bytes: Long): Boolean = true

    override def release(bytes: Long): Unit = ()
  }.capped(SharedBytes)
}
