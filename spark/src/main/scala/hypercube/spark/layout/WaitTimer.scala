package hypercube.spark.layout

import java.util.function.LongSupplier

/** The time in which at least one thread has waited. Waits that overlap count once. */
private[spark] final class WaitTimer(nanoClock: LongSupplier) {
  private var waiting = 0
  private var nanos, lastReading = 0L

  def during[T](work: => T): T = {
    advance(1)
    try work
    finally advance(-1)
  }

  /** Includes the waits that have not ended. */
  def seconds: Double = advance(0) / 1e9

  private def advance(moreWaiting: Int): Long = synchronized {
    val now = nanoClock.getAsLong
    if (waiting > 0) nanos += now - lastReading
    lastReading = now
    waiting += moreWaiting
    nanos
  }
}
