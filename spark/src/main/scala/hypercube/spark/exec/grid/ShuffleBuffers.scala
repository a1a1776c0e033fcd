package hypercube.spark.exec.grid

import hypercube.core.shuffle.MemoryBudget

/** Reserves memory for the blocks that a thread buffers while it maps or fetches. */
private[spark] final class ShuffleBuffers(memory: MemoryBudget, cores: Int) {
  private val wanted = math.max(ShuffleBuffers.LeastBytes, math.min(ShuffleBuffers.MostBytes, memory.limit / cores / 2))

  /**
   * Tells `work` at how many bytes its buffer is full, and reserves twice that, since the last piece may overshoot.
   * Nobody waits: when memory is short the buffer is smaller, and the smallest size needs no reservation.
   */
  def lend[T](work: Int => T): T = {
    val sizes = Iterator.iterate(wanted)(_ / 2).takeWhile(_ >= ShuffleBuffers.LeastBytes)
    val granted = sizes.find(bytes => memory.tryReserve(2 * bytes))
    try work(granted.getOrElse(ShuffleBuffers.LeastBytes).toInt)
    finally granted.foreach(bytes => memory.release(2 * bytes))
  }
}

private[spark] object ShuffleBuffers {
  val LeastBytes: Long = 1L << 20
  private val MostBytes = 24L << 20
}
