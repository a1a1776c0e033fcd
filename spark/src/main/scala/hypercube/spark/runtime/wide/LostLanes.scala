package hypercube.spark.runtime.wide

import java.util.concurrent.ConcurrentLinkedQueue

import scala.concurrent.duration._
import scala.util.{Success, Try}

import org.apache.spark.NarrowDependency
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.hypercube.Lineage

/**
 * Keeps a wide job's partitions whose executor was lost, until the layout's next generation has their shards. They wait
 * here and not in a lane, since only that generation tells where they can be computed without moving rows.
 *
 * Any thread may call it, and each lane is given out once.
 */
private final class LostLanes(rdd: RDD[_]) {
  import LostLanes._

  private val waiting: ConcurrentLinkedQueue[Lost] = new ConcurrentLinkedQueue

  /** Spark's scheduler computes lost map outputs again, and has the reads that it repeats granted. */
  private lazy val readsAShuffle: Boolean =
    Lineage.of(rdd).exists(_.dependencies.exists(!_.isInstanceOf[NarrowDependency[_]]))

  def add(executor: String, lanes: Seq[LaneAssignment]): Unit =
    lanes.foreach(lane => waiting.add(Lost(lane, executor, None)))

  def nonEmpty: Boolean = !waiting.isEmpty

  def takeAll(): Seq[LaneAssignment] = drain().map(_.lane)

  /** @param executors those that take commands */
  def take(executors: Set[String]): Found = {
    val decided = drain().flatMap { lost =>
      Try(Option.unless(readsAShuffle)(lost.lane.index).flatMap(inLayout(rdd, _)).map(holder)) match {
        case Success(Some(Some(holder))) if holder != lost.executor && executors(holder) =>
          Some(Right(holder -> lost.lane))
        case Success(Some(None)) => keep(lost.copy(until = None))
        case Success(Some(_)) if lost.until.forall(_.hasTimeLeft()) =>
          keep(lost.copy(until = lost.until.orElse(Some(LongestNoticing.fromNow))))
        case _ => Some(Left(lost.lane))
      }
    }
    val (forSpark, placed) = decided.partitionMap(identity)
    Found(placed, forSpark)
  }

  private def keep(lost: Lost): None.type = {
    waiting.add(lost)
    None
  }

  private def drain(): Seq[Lost] = Iterator.continually(Option(waiting.poll())).takeWhile(_.isDefined).flatten.toSeq
}

private object LostLanes {

  /** A layout that still counts on an executor after so long has not lost it. */
  private val LongestNoticing: FiniteDuration = 10.seconds

  /** @param placed each with its new executor */
  final case class Found(placed: Seq[(String, LaneAssignment)], forSpark: Seq[LaneAssignment])

  /** @param until is set while the layout has yet to notice a loss */
  private final case class Lost(lane: LaneAssignment, executor: String, until: Option[Deadline])

  private def holder(partition: (LayoutRows, Int)): Option[String] = partition._1.holderOf(partition._2)

  /** The first partition of a layout that this one is computed from. */
  private def inLayout(rdd: RDD[_], partition: Int): Option[(LayoutRows, Int)] = rdd match {
    case rows: LayoutRows => Some(rows -> partition)
    case _ =>
      rdd.dependencies.iterator
        .collect { case narrow: NarrowDependency[_] => narrow }
        .flatMap(narrow => narrow.getParents(partition).iterator.flatMap(inLayout(narrow.rdd, _)))
        .nextOption()
  }
}
