package hypercube.spark.executor

import hypercube.core.shuffle.MemoryBudget

/** The memory that some tables of a layout hold on an executor. It throws if there is not so much. */
private final class LayoutReservation(memory: MemoryBudget, forecastBytes: Long) extends AutoCloseable {
  private var heldBytes = 0L
  private var isClosed = false

  resize(forecastBytes)

  def resize(bytes: Long): Unit = synchronized {
    if (isClosed || bytes > heldBytes && !memory.tryReserve(bytes - heldBytes)) {
      throw new IllegalStateException(f"There is no memory for $bytes%,d bytes of a layout")
    }
    memory.release((heldBytes - bytes).max(0))
    heldBytes = bytes
  }

  override def close(): Unit = synchronized {
    if (!isClosed) resize(0)
    isClosed = true
  }
}
