package hypercube.spark.graph

import java.util.BitSet

/**
 * The visits that one round of a search has made in one partition: for each start and account, the best hop that came, if it
 * is the first or is earlier than any before.
 *
 * @param until for each visit, the latest hop onward that no visit before it could take
 */
private[graph] final class Level(val length: Int, val visits: Hops, until: Words, isFirst: BitSet, val isHub: BitSet)
    extends Serializable {

  /** The visits that are answers: the first to each target, and to each hub. */
  def found(targets: Option[AccountIndex]): Iterator[Int] =
    firstVisits.filter(visit => isHub.get(visit) || targets.forall(_.find(visits.to, visit) >= 0))

  def firstVisits: Iterator[Int] =
    Iterator.iterate(isFirst.nextSetBit(0))(at => isFirst.nextSetBit(at + 1)).takeWhile(_ >= 0)

  /** Takes the hops that leave the visited accounts, in one pass over the partition's transfers. */
  def follow(transfers: => Iterator[Hops], endedStarts: BitSet, partitions: Int): Iterator[(Int, Hops)] = {
    // Each account's visits are chained, from the last.
    val (accounts, last, before) = (new AccountIndex(visits.shape.isText), new Words, new Array[Int](visits.size))
    for (visit <- 0 until visits.size if !isHub.get(visit) && !endedStarts.get(visits.start(visit).toInt)) {
      val account = accounts.numberOf(visits.to, visit)
      if (account == last.size) last.add(-1)
      before(visit) = last(account).toInt
      last(account) = visit.toLong
    }
    val outbox = new Outbox(visits.shape, partitions)
    val chunks = if (accounts.size == 0) Iterator.empty else transfers
    var chunk = new Hops(visits.shape)
    var hop = 0
    outbox.chunks { () =>
      if (hop == chunk.size && chunks.hasNext) {
        chunk = chunks.next()
        hop = 0
      }
      while (hop < chunk.size && !outbox.hasFullChunk) {
        accounts.warm(chunk.from, hop, null)
        val account = accounts.find(chunk.from, hop)
        var visit = if (account < 0) -1 else last(account).toInt
        while (visit >= 0) {
          take(visit, chunk, hop, outbox)
          visit = before(visit)
        }
        hop += 1
      }
      hop < chunk.size || chunks.hasNext
    }
  }

  private def take(visit: Int, chunk: Hops, hop: Int, outbox: Outbox): Unit = {
    val isTimed = visits.shape.hasTime
    if (!isTimed || length == 0 || chunk.time(hop) > visits.time(visit) && chunk.time(hop) <= until(visit)) {
      val sent = outbox.chunkFor(chunk.to.word(hop))
      sent.start.add(visits.start(visit))
      sent.add(chunk, hop)
      if (isTimed && chunk.time(hop) == Hops.NoTime) sent.time(sent.size - 1) = Long.MaxValue
    }
  }
}

private[graph] object Level {

  /** A start is followed even if it is a hub. */
  def ofStarts(starts: Accounts, shape: Hops.Shape, partition: Int, partitions: Int): Level = {
    val visits = new Hops(shape)
    for (start <- 0 until starts.size if Accounts.partitionOf(starts.word(start), partitions) == partition) {
      visits.start.add(start.toLong)
      visits.to.add(starts, start)
      visits.time.add(Hops.NoTime)
    }
    new Level(0, visits, new Words, new BitSet, new BitSet)
  }

  /** @param hubsAmong finds which of some visits are to hubs */
  def after(earlier: Seq[Level], arriving: Iterator[Hops], hubsAmong: Accounts => BitSet): Level = Growth.watched {
    growth =>
      val shape = earlier.head.visits.shape
      val (pairs, best, candidates) = (new AccountIndex(shape.isText), new Words, new Hops(shape))
      val mayDiffer = shape.hasTime || shape.hasFrom
      for (chunk <- arriving) {
        var hop = 0
        while (hop < chunk.size) {
          pairs.warm(chunk.to, hop, chunk.start)
          val pair = pairs.numberOf(chunk.to, hop, chunk.start(hop))
          if (pair == best.size || mayDiffer && chunk.isBefore(hop, candidates, best(pair).toInt)) {
            if (pair == best.size) best.add(0)
            best(pair) = candidates.size.toLong
            candidates.start.add(chunk.start(hop))
            candidates.add(chunk, hop)
          }
          hop += 1
        }
        growth.reached(pairs.heapBytes + best.heapBytes + candidates.heapBytes)
      }

      val (wasVisited, earliest) = (new BitSet, Array.fill(pairs.size)(Long.MaxValue))
      for (level <- earlier if pairs.size > 0; old = level.visits; visit <- 0 until old.size) {
        val pair = pairs.find(old.to, visit, old.start(visit))
        if (pair >= 0) {
          wasVisited.set(pair)
          if (shape.hasTime) earliest(pair) = earliest(pair).min(old.time(visit))
        }
      }

      val (visits, until, isFirst) = (new Hops(shape), new Words, new BitSet)
      for (pair <- 0 until pairs.size) {
        val hop = best(pair).toInt
        if (!wasVisited.get(pair) || shape.hasTime && candidates.time(hop) < earliest(pair)) {
          isFirst.set(visits.size, !wasVisited.get(pair))
          visits.start.add(candidates.start(hop))
          visits.add(candidates, hop)
          if (shape.hasTime) until.add(earliest(pair))
        }
      }
      new Level(earlier.size, visits.trimmed, until, isFirst, hubsAmong(visits.to))
  }
}
