package hypercube.spark.graph

import java.util.BitSet

/**
 * The visits that one round of a search has made in one partition: for each start and account, the best hop that came, if it
 * is the first or is earlier than any before.
 *
 * @param until for each visit, the latest hop onward that no visit before it could take
 */
private[graph] final class Level(
    val length: Int,
    val visits: Hops,
    val until: Words,
    private val isFirst: BitSet,
    val isHub: BitSet)
    extends Serializable {

  /** The visits that are answers: the first to each target, and to each hub. */
  def found(targets: Option[AccountIndex]): Iterator[Int] =
    firstVisits.filter(visit => isHub.get(visit) || targets.forall(_.find(visits.to, visit) >= 0))

  def firstVisits: Iterator[Int] =
    Iterator.iterate(isFirst.nextSetBit(0))(at => isFirst.nextSetBit(at + 1)).takeWhile(_ >= 0)

  def withHubs(hubs: BitSet): Level = new Level(length, visits, until, isFirst, hubs)

  /** The visits to the accounts of one partition. */
  def partOf(partition: Int, partitions: Int): Level = if (partitions == 1) this
  else {
    val part = new Level(length, new Hops(visits.shape), new Words, new BitSet, new BitSet)
    for (visit <- 0 until visits.size) if (Accounts.partitionOf(visits.to.word(visit), partitions) == partition) {
      part.isFirst.set(part.visits.size, isFirst.get(visit))
      part.isHub.set(part.visits.size, isHub.get(visit))
      part.visits.addTaken(visits, visit)
      if (visits.shape.hasTime) part.until.add(until(visit))
    }
    part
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

  /** @param grown is told the bytes that the arriving hops have taken so far */
  def after(earlier: Seq[Level], arriving: Iterator[Hops], grown: Long => Unit): Level = {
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
          candidates.addTaken(chunk, hop)
        }
        hop += 1
      }
      grown(pairs.heapBytes + best.heapBytes + candidates.heapBytes)
    }

    val (wasVisited, earliest) = (new BitSet, Array.fill(pairs.size)(Long.MaxValue))
    for (level <- earlier if pairs.size > 0; old = level.visits; visit <- 0 until old.size) {
      pairs.warm(old.to, visit, old.start)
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
        visits.addTaken(candidates, hop)
        if (shape.hasTime) until.add(earliest(pair))
      }
    }
    new Level(earlier.size, visits.trimmed, until, isFirst, new BitSet)
  }
}
