package hypercube.spark.driver

import java.util.concurrent.TimeUnit

import scala.collection.mutable

/**
 * The rounds that run on one driver. It lets a join begin only when its cells fit in memory beside the others'.
 *
 * A join's scheduler calls this while it holds its own lock, so nothing is called while this one's is held.
 */
private final class Traffic {
  private val rounds = mutable.Set.empty[Ticket]
  private var admissions = 0L

  def size: Int = synchronized(rounds.size)

  def enter(): Ticket = synchronized {
    val ticket = new Ticket
    rounds += ticket
    if (rounds.size > 1) rounds.foreach(_.concurrent = true)
    ticket
  }

  final class Ticket private[Traffic] {
    @volatile private var heldBytes = () => 0L
    @volatile private var admittedNanos = 0L
    @volatile private var joining = false
    @volatile private[Traffic] var concurrent = false

    /** Whether another round has ever run beside this one. */
    def hasRunConcurrently: Boolean = concurrent

    /**
     * Waits until `needed` of `capacity` are free, or nothing else holds any. Small joins pass the large ones. What a
     * join needs shrinks as it ends, so its last cells keep nobody waiting.
     */
    def admit(needed: () => Long, capacity: Long): Unit = while (!tryToAdmit(needed, capacity)) {}

    def beginJoining(): Unit = joining = true

    /** Returns whether this was the first call. */
    def leave(): Boolean = Traffic.this.synchronized {
      Traffic.this.notifyAll()
      rounds.remove(this)
    }

    /** The others are asked without the lock, so their answers count only if no join has been admitted since. */
    private def tryToAdmit(needed: () => Long, capacity: Long): Boolean = {
      val (others, admittedBefore) = Traffic.this.synchronized((rounds.toSeq, admissions))
      val (bytes, taken) = (needed(), others.filter(_.counts).map(_.heldBytes()).sum)
      val fits = bytes <= capacity / Traffic.SmallFraction || taken == 0 || taken + bytes <= capacity
      Traffic.this.synchronized {
        val isAdmitted = fits && admissions == admittedBefore
        if (isAdmitted) {
          heldBytes = needed
          admittedNanos = System.nanoTime
          admissions += 1
        } else if (!fits) Traffic.this.wait(Traffic.PollMillis)
        isAdmitted
      }
    }

    /** A join that is slow to start may be waiting for another block of its own query, which must not wait for it. */
    private def counts: Boolean =
      joining || System.nanoTime - admittedNanos < TimeUnit.MILLISECONDS.toNanos(Traffic.GraceMillis)
  }
}

private object Traffic {
  private val SmallFraction = 50
  private val PollMillis = 100L
  private val GraceMillis = 5000L
}
