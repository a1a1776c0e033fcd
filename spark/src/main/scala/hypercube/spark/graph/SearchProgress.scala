package hypercube.spark.graph

import java.util.BitSet

/**
 * Where a search stands after so many hops.
 *
 * @param missing for each start, the targets that it has yet to find
 * @param hasFrontier whether the last hop has made a visit
 */
private[graph] final class SearchProgress private (hopsLeft: Int, missing: Array[Int], hasFrontier: Boolean) {

  /** Whether no further level is wanted, whatever other visits the last one may have. */
  def isComplete: Boolean = hopsLeft == 0 || missing.forall(_ == 0)

  def goesOn: Boolean = hasFrontier && !isComplete

  def endedStarts: BitSet = {
    val ended = new BitSet
    for (start <- missing.indices if missing(start) == 0) ended.set(start)
    ended
  }

  /** @param parts of the next level */
  def after(parts: Seq[SearchProgress.Step]): SearchProgress = {
    val left = missing.clone()
    for (part <- parts; (start, count) <- part.found) left(start) -= count
    new SearchProgress(hopsLeft - 1, left, parts.exists(_.hasVisits))
  }
}

private[graph] object SearchProgress {

  /** @param found how many targets each start has found in a part of a level */
  final case class Step(hasVisits: Boolean, found: Map[Int, Int])

  /** @param targets the search from a start ends once it has found them all. Without any, every account is one */
  def atFirst(starts: Accounts, targets: Option[AccountIndex], maxLength: Int): SearchProgress = {
    val missing = Array.tabulate(starts.size) { start =>
      targets.fold(Int.MaxValue)(all => all.size - (if (all.find(starts, start) >= 0) 1 else 0))
    }
    new SearchProgress(maxLength, missing, hasFrontier = true)
  }

  def stepOf(level: Level, targets: Option[AccountIndex]): Step = {
    val found = targets.toSeq.flatMap(all => level.firstVisits.filter(all.find(level.visits.to, _) >= 0))
    Step(level.visits.size > 0, found.groupMapReduce(level.visits.start(_).toInt)(_ => 1)(_ + _))
  }
}
