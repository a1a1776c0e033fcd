package hypercube.spark.graph

import java.util.{Arrays, BitSet}

import org.apache.spark.TaskContext
import org.apache.spark.sql.hypercube.SparkSchedulerState

/** The visits of a level from which a search goes on. Threads may share it. */
private[graph] final class Frontier(level: Level, endedStarts: BitSet) {
  private val visits = level.visits

  /** Each account's visits are chained, from the last. */
  private val lastVisits, visitsBefore = new Array[Int](visits.size)

  private val accounts = {
    val index = new AccountIndex(visits.shape.isText)
    Arrays.fill(lastVisits, -1)
    for (visit <- 0 until visits.size) if (!level.isHub.get(visit) && !endedStarts.get(visits.start(visit).toInt)) {
      index.warm(visits.to, visit, null)
      val account = index.numberOf(visits.to, visit)
      visitsBefore(visit) = lastVisits(account)
      lastVisits(account) = visit
    }
    new AccountFilter(index)
  }

  /** Takes the hops that leave the visited accounts, in one pass over some transfers. */
  def follow(transfers: => Iterator[Hops]): Iterator[Hops] =
    if (accounts.index.size == 0) Iterator.empty
    else {
      val pass = new Pass
      transfers.flatMap(pass.through)
    }

  /** Each step is a short loop over many hops, so that the processor waits for many reads of memory at once. */
  private final class Pass {
    private val leaving = new accounts.Matches
    private val hops, takers = new Array[Int](Hops.ChunkSize)
    private var next = 0

    /** The result must be read to its end before the next call. */
    def through(chunk: Hops): Iterator[Hops] = {
      leaving.findIn(chunk.from)
      for (at <- 0 until leaving.size) leaving.numbers(at) = lastVisits(leaving.numbers(at))
      next = 0
      Iterator.continually(chunk).takeWhile(_ => next < leaving.size).map(taken)
    }

    private def taken(chunk: Hops): Hops = {
      Option(TaskContext.get()).foreach(SparkSchedulerState.stopIfKilled)
      val paired = pairUp()
      val count = if (visits.shape.hasTime && level.length > 0) keepInTime(chunk, paired) else paired
      val sent = new Hops(visits.shape)
      sent.start.addAll(visits.start, takers, count)
      sent.addAll(chunk, hops, count)
      for (hop <- 0 until sent.time.size) if (sent.time(hop) == Hops.NoTime) sent.time(hop) = Long.MaxValue
      sent
    }

    /** Pairs hops with the visits to their accounts, until the arrays are full. `leaving` has each hop's next visit. */
    private def pairUp(): Int = {
      val pending = leaving.numbers
      var count = 0
      while (next < leaving.size && count < hops.length) {
        hops(count) = leaving.rows(next)
        takers(count) = pending(next)
        count += 1
        pending(next) = visitsBefore(pending(next))
        if (pending(next) < 0) next += 1
      }
      count
    }

    private def keepInTime(chunk: Hops, count: Int): Int = {
      var at, kept = 0
      while (at < count) {
        val time = chunk.time(hops(at))
        hops(kept) = hops(at)
        takers(kept) = takers(at)
        if (time > visits.time(takers(at)) && time <= level.until(takers(at))) kept += 1
        at += 1
      }
      kept
    }
  }
}
