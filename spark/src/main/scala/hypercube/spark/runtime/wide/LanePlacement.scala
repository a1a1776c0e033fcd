package hypercube.spark.runtime.wide

import org.apache.spark.{Dependency, NarrowDependency, OneToOneDependency, RangeDependency, ShuffleDependency}
import org.apache.spark.rdd.RDD
import org.apache.spark.scheduler.hypercube.MapOutputs
import org.apache.spark.sql.hypercube.{Lineage, ReadsALayout, ReplicatedRdd, SparkSchedulerState}

/** An RDD that reads a layout. */
private[spark] trait LayoutRows extends ReadsALayout {

  /** False if only certain executors may compute a partition, which takes Spark's scheduler to arrange. */
  def mayRunInLanes: Boolean

  /** The executor that has the partition's rows now. None while they are being computed again, which this sets off. */
  def holderOf(partition: Int): Option[String]
}

/** An RDD that keeps each partition on the executor that has computed it. */
private[spark] trait KeptRows {
  def keeperOf(partition: Int): Option[String]
}

/**
 * Finds the executor whose lanes are to compute a partition. Lanes take only partitions that are computed from a layout,
 * from stored rows and from finished shuffles, with no grid on the way.
 *
 * @param executors those that take commands
 * @param shuffles the ids of those that lanes may read
 */
private final class LanePlacement(executors: Set[String], shuffles: Set[Int]) {
  import LanePlacement.{isDirect, Step}

  private val inOrder: Vector[String] = executors.toVector.sorted

  /** None if the partition is for Spark's tasks. If the executor has gone, [[WideJob]] finds another. */
  def executorOf(rdd: RDD[_], partition: Int): Option[String] = lineage(rdd, partition).flatMap { steps =>
    val inLayout = steps.collectFirst { case Step(_: LayoutRows, index) => index }
    val turn = inLayout.getOrElse(partition + steps.flatMap(_.shuffle).headOption.fold(0)(_.shuffleId))
    // Those above a shuffle's reader would only pass on its wishes.
    val deciding = if (steps.exists(_.shuffle.isDefined)) steps.filter(_.isALeaf) else steps
    deciding.iterator.flatMap(_.wantedExecutors).nextOption().orElse(anywhere(turn))
  }

  /** The same for each job that reads the partition, so that it finds the rows which an earlier one has cached. */
  private def anywhere(turn: Int): Option[String] = inOrder.lift(turn % inOrder.size.max(1))

  /** All that the partition is computed from, from the top down. None if a lane cannot compute some of it. */
  private def lineage(rdd: RDD[_], partition: Int): Option[List[Step]] = rdd match {
    case rows: LayoutRows => Option.when(rows.mayRunInLanes)(List(Step(rdd, partition)))
    case _: ReplicatedRdd[_] => Some(List(Step(rdd, partition)))
    case _ if rdd.dependencies.isEmpty => None
    case _ =>
      val below: Seq[Option[List[Step]]] = rdd.dependencies.flatMap {
        case narrow: NarrowDependency[_] if isDirect(narrow) => narrow.getParents(partition).map(lineage(narrow.rdd, _))
        case shuffle: ShuffleDependency[_, _, _] if shuffles(shuffle.shuffleId) => Nil
        case _ => Seq(None)
      }
      val isKept = PartialFunction.cond(rdd) { case kept: KeptRows => kept.keeperOf(partition).exists(executors) }
      Option.when(below.forall(_.isDefined))(Step(rdd, partition) :: (if (isKept) Nil else below.flatMap(_.get).toList))
  }
}

private[spark] object LanePlacement {

  /** Whether the RDD is computed from a layout where that lies, so that computing it again there moves no row. */
  def staysInLayout(rdd: RDD[_]): Boolean = Lineage.of(rdd).forall {
    case rows: RDD[_] with LayoutRows => rows.mayRunInLanes && hasLocations(rows)
    case other => other.dependencies.nonEmpty && other.dependencies.forall(isDirect)
  }

  /** Those that a job over the RDD fetches from for certain, since no cache lies between. */
  private[wide] def shufflesReadBy(rdd: RDD[_]): Seq[ShuffleDependency[_, _, _]] =
    if (rdd.getStorageLevel.isValid) Nil
    else
      rdd.dependencies.flatMap[ShuffleDependency[_, _, _]] {
        case shuffle: ShuffleDependency[_, _, _] => Seq(shuffle)
        case narrow => if (isDirect(narrow)) shufflesReadBy(narrow.rdd) else Nil
      }

  /** A heavy key's partition has none, since it gathers rows from several shards. */
  private def hasLocations(rdd: RDD[_]): Boolean = rdd.partitions.forall(rdd.preferredLocations(_).nonEmpty)

  private def isDirect(dependency: Dependency[_]): Boolean =
    dependency.isInstanceOf[OneToOneDependency[_]] || dependency.isInstanceOf[RangeDependency[_]]

  private final case class Step(rdd: RDD[_], partition: Int) {
    def shuffle: Option[ShuffleDependency[_, _, _]] =
      rdd.dependencies.collectFirst { case read: ShuffleDependency[_, _, _] => read }

    def isALeaf: Boolean = rdd.dependencies.isEmpty || shuffle.isDefined

    /** A shuffle's reader itself prefers only hosts, and finding those takes a look at every map output. */
    def wantedExecutors: Seq[String] = shuffle.fold(
      rdd.preferredLocations(rdd.partitions(partition)).flatMap(SparkSchedulerState.executorAt)
    )(MapOutputs.holderOf(_, rdd.partitions(partition)).toSeq)
  }
}
