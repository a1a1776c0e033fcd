package hypercube.spark.graph

import java.util.BitSet

import scala.reflect.ClassTag
import scala.util.Using

import hypercube.spark.runtime.ClusterModel
import org.apache.spark.{Partition, TaskContext}
import org.apache.spark.rdd.RDD

/**
 * Searches from all starts at once, one hop in each round. It begins as a [[GatheredSearch]]. If it outgrows that, the
 * transfers go to the partition of the account that they leave, beside that account's visits. From then on only the hops that
 * are taken travel.
 *
 * With times, a longer way may arrive earlier and so open more hops. The account is then visited again, for just those hops.
 * So no start's search takes a hop twice.
 *
 * @param transfers stored as they were read
 */
private[graph] final class BreadthFirstSearch(rounds: Rounds, transfers: RDD[Hops], search: Search) {
  import BreadthFirstSearch._

  /** Runs the rounds, and gives one level for each length from 0. */
  def run(): Seq[RDD[Level]] = {
    val first = Using.resource(new Gathering(rounds, transfers))(new GatheredSearch(rounds, _, search).run())
    val cores = ClusterModel.of(transfers.context).cores.max(1)
    def spreadOver(partitions: RDD[Int]) = {
      val count = partitions.getNumPartitions
      first.levels.map(parts => partitions.map(parts(_, count)))
    }
    if (first.progress.goesOn) {
      val byAccount = rounds.byAccount(transfers, transfers.getNumPartitions.max(cores.min(search.starts.value.size)))
      var (levels, progress) = (spreadOver(new PartitionsOf(byAccount)), first.progress)
      while (progress.goesOn) {
        val targets = search.targets
        levels :+= rounds.keep(levelAfter(byAccount, levels, progress.endedStarts))(_.visits.size)
        progress = progress.after(levels.last.map(SearchProgress.stepOf(_, targets.value)).collect().toSeq)
      }
      levels
    } else {
      val count = (1 + first.answers / AnswersPerTask).min(cores.toLong).toInt
      spreadOver(transfers.context.parallelize(0 until count, count))
    }
  }

  private def levelAfter(byAccount: RDD[Hops], levels: Seq[RDD[Level]], endedStarts: BitSet): RDD[Level] = {
    val count = byAccount.getNumPartitions
    val sent = byAccount.zipPartitions(levels.last) { (hops, level) =>
      Outbox.sorted(level.flatMap(new Frontier(_, endedStarts).follow(hops)), count)(_.to)
    }
    val (arriving, earlier) = (rounds.shuffle(sent, count)(_.size), together(levels))
    search.maxFanout match {
      case None => earlier.zipPartitions(arriving)((old, hops) => Iterator(inTask(old, hops)))
      case Some(limit) =>
        byAccount.zipPartitions(earlier, arriving) { (own, old, hops) =>
          val level = inTask(old, hops)
          Iterator(level.withHubs(Fanouts.hubsAmong(level.visits.to, own, limit)))
        }
    }
  }
}

private[graph] object BreadthFirstSearch {
  private val AnswersPerTask = 1 << 17

  /** The numbers of the partitions. It reads none of them, but whatever is made from it is computed where they are stored. */
  private final class PartitionsOf(stored: RDD[_]) extends RDD[Int](stored) {
    override protected def getPartitions: Array[Partition] = firstParent[Any].partitions

    override def compute(partition: Partition, task: TaskContext): Iterator[Int] = Iterator(partition.index)
  }

  private def inTask(earlier: Iterator[Level], arriving: Iterator[Hops]): Level = {
    val levels = earlier.toSeq
    Growth.watched(growth => Level.after(levels, arriving, growth.reached))
  }

  /** Each partition has its own part of all these, in their order. */
  def together[T: ClassTag](parts: Seq[RDD[T]]): RDD[T] =
    parts.reduce((some, more) => some.zipPartitions(more)(_ ++ _))
}
