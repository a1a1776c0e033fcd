package hypercube.spark.graph

import org.apache.spark.broadcast.Broadcast
import org.apache.spark.rdd.RDD

/**
 * The end of a shortest path, as far as it has been traced back towards its start.
 *
 * @param accounts the last first
 * @param transfers the last first. Empty if the search has not kept them
 */
private[graph] final class Trail(
    val start: Long,
    val accounts: Accounts,
    val transfers: ByteStrings,
    val endsAtHub: Boolean)
    extends Serializable {
  private def earliest: Int = accounts.size - 1

  private def prepend(visits: Hops, visit: Int): Trail = {
    accounts.add(visits.from, visit)
    if (visits.shape.hasRow) transfers.add(visits.row, visit)
    accounts.trim()
    transfers.trim()
    this
  }
}

private[graph] object Trail {

  /** Traces each answer of a search back to its start, one level in each round. */
  def allIn(levels: Seq[RDD[Level]], targets: Broadcast[Option[AccountIndex]], rounds: Rounds): RDD[Trail] = {
    val partitions = levels.head.getNumPartitions
    val last = levels.last.flatMap(extended(_, Iterator.empty, targets.value))
    levels.drop(1).dropRight(1).foldRight(last) { (level, later) =>
      def sent = later.map(own => Accounts.partitionOf(own.accounts.word(own.earliest), partitions) -> own)
      level.zipPartitions(if (partitions == 1) later else rounds.shuffle(sent, partitions)(_ => 1)) { (own, trails) =>
        own.flatMap(extended(_, trails, targets.value))
      }
    }
  }

  /** @param trails each begins at an account that the level has visited */
  private def extended(level: Level, trails: Iterator[Trail], targets: Option[AccountIndex]): Iterator[Trail] = {
    val visits = level.visits
    lazy val index = {
      val pairs = new AccountIndex(visits.shape.isText, visits.size)
      for (visit <- 0 until visits.size) pairs.numberOf(visits.to, visit, visits.start(visit))
      pairs
    }
    trails.map(own => own.prepend(visits, index.find(own.accounts, own.earliest, own.start))) ++
      level.found(targets).map { visit =>
        val end = new Accounts(visits.shape.isText)
        end.add(visits.to, visit)
        new Trail(visits.start(visit), end, new ByteStrings, level.isHub.get(visit)).prepend(visits, visit)
      }
  }
}
