package hypercube.spark.graph

/** Each pair of a start and an account that a search has visited, with its earliest arrival. Threads may share it. */
private[graph] final class EarlierVisits(levels: Seq[Level]) {
  private val shape = levels.head.visits.shape
  private val (pairs, earliest) = (new AccountIndex(shape.isText, levels.map(_.visits.size).sum), new Words)

  // A later level visits a pair again only if it arrives earlier.
  for (level <- levels; visits = level.visits; visit <- 0 until visits.size) {
    pairs.warm(visits.to, visit, visits.start)
    val pair = pairs.numberOf(visits.to, visit, visits.start(visit))
    if (shape.hasTime)
      if (pair == earliest.size) earliest.add(visits.time(visit)) else earliest(pair) = visits.time(visit)
  }

  /** The hops that reach an account for the first time, or earlier than before. */
  def newAmong(taken: Hops): Hops = {
    val (hops, found) = (Array.range(0, taken.size), new Array[Int](taken.size))
    pairs.findAll(taken.to, hops, taken.size, taken.start, found)
    var hop, count = 0
    while (hop < taken.size) {
      hops(count) = hop
      count += found(hop) >>> 31
      if (shape.hasTime && found(hop) >= 0 && taken.time(hop) < earliest(found(hop))) count += 1
      hop += 1
    }
    val kept = new Hops(shape)
    kept.start.addAll(taken.start, hops, count)
    kept.addAll(taken, hops, count)
    kept.trimmed
  }
}
