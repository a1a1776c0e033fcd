package hypercube.spark.graph

import java.util.BitSet

import scala.reflect.ClassTag

import org.apache.spark.{Partition, TaskContext}
import org.apache.spark.broadcast.Broadcast
import org.apache.spark.rdd.RDD

/**
 * Searches from all starts at once, one hop in each round. The transfers stay in the partition of the account that they
 * leave, beside that account's visits, and only the hops that are taken travel.
 *
 * With times, a longer way may arrive earlier and so open more hops. The account is then visited again, for just those hops.
 * So no start's search takes a hop twice.
 *
 * @param shape what a visit records
 * @param targets the search from a start ends once it has found them all. Without any, every account is one
 */
private[graph] final class BreadthFirstSearch(
    rounds: Rounds,
    transfers: RDD[Hops],
    shape: Hops.Shape,
    starts: Broadcast[Accounts],
    targets: Broadcast[Option[AccountIndex]],
    maxFanout: Option[Long]) {
  private val partitions = transfers.getNumPartitions

  /** Runs the rounds, and gives one level for each length from 0. */
  def run(maxLength: Int): Seq[RDD[Level]] = {
    val missing = Array.tabulate(starts.value.size) { start =>
      targets.value.fold(Int.MaxValue)(all => all.size - (if (all.find(starts.value, start) >= 0) 1 else 0))
    }
    var levels = Vector(firstLevel)
    var goesOn = missing.exists(_ > 0)
    while (goesOn && levels.size <= maxLength) {
      val ended = new BitSet
      for (start <- missing.indices if missing(start) == 0) ended.set(start)
      levels :+= rounds.keep(levelAfter(levels, ended))(_.visits.size)
      val (visits, found) = progressOf(levels.last).unzip
      for (counts <- found; (start, count) <- counts) missing(start) -= count
      goesOn = visits.exists(_ > 0) && missing.exists(_ > 0)
    }
    levels
  }

  private def firstLevel: RDD[Level] = {
    val (accounts, own, count) = (starts, shape, partitions)
    new BreadthFirstSearch.PartitionsOf(transfers).map(Level.ofStarts(accounts.value, own, _, count))
  }

  private def levelAfter(levels: Seq[RDD[Level]], endedStarts: BitSet): RDD[Level] = {
    val count = partitions
    val sent = transfers.zipPartitions(levels.last)((hops, level) => level.flatMap(_.follow(hops, endedStarts, count)))
    val (arriving, earlier) = (rounds.shuffle(sent, count)(_.size), BreadthFirstSearch.together(levels))
    maxFanout match {
      case None =>
        earlier.zipPartitions(arriving)((old, hops) => Iterator(Level.after(old.toSeq, hops, _ => new BitSet)))
      case Some(limit) =>
        transfers.zipPartitions(earlier, arriving) { (own, old, hops) =>
          Iterator(Level.after(old.toSeq, hops, Fanouts.hubsAmong(_, own, limit)))
        }
    }
  }

  /** For each partition, its visits, and how many targets each start has found there. */
  private def progressOf(level: RDD[Level]): Array[(Int, Map[Int, Int])] = {
    val wanted = targets
    level
      .map { own =>
        val found = wanted.value.toSeq.flatMap(all => own.firstVisits.filter(all.find(own.visits.to, _) >= 0))
        own.visits.size -> found.groupMapReduce(own.visits.start(_).toInt)(_ => 1)(_ + _)
      }
      .collect()
  }
}

private[graph] object BreadthFirstSearch {

  /** The numbers of the partitions. It reads none of them, but whatever is made from it is computed where they are stored. */
  private final class PartitionsOf(stored: RDD[_]) extends RDD[Int](stored) {
    override protected def getPartitions: Array[Partition] = firstParent[Any].partitions

    override def compute(partition: Partition, task: TaskContext): Iterator[Int] = Iterator(partition.index)
  }

  /** Each partition has its own part of all these, in their order. */
  def together[T: ClassTag](parts: Seq[RDD[T]]): RDD[T] =
    parts.reduce((some, more) => some.zipPartitions(more)(_ ++ _))
}
