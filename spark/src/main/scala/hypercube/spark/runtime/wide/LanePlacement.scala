package hypercube.spark.runtime.wide

import org.apache.spark.{NarrowDependency, OneToOneDependency, RangeDependency}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.hypercube.{ReplicatedRdd, SparkSchedulerState}

/** An RDD that reads a layout. */
private[spark] trait LayoutRows {

  /** False if only certain executors may compute a partition, which takes Spark's scheduler to arrange. */
  def mayRunInLanes: Boolean

  /** The executor that has the partition's rows now. None while they are being computed again, which this sets off. */
  def holderOf(partition: Int): Option[String]
}

/**
 * Finds the executor whose lanes are to compute a partition. Lanes take only partitions that are computed from a layout,
 * and perhaps from stored rows, with no shuffle and no grid on the way.
 *
 * @param executors those that take commands
 */
private final class LanePlacement(executors: Set[String]) {
  private val inOrder: Vector[String] = executors.toVector.sorted

  /** None if the partition is for Spark's tasks. If the executor has gone, [[WideJob]] finds another. */
  def executorOf(rdd: RDD[_], partition: Int): Option[String] = for {
    steps <- lineage(rdd, partition)
    inLayout <- steps.collectFirst { case (_: LayoutRows, index) => index }
    wanted = steps.iterator.flatMap { case (step, index) => step.preferredLocations(step.partitions(index)) }
    executor <- wanted.flatMap(SparkSchedulerState.executorAt).nextOption().orElse(anywhere(inLayout))
  } yield executor

  /** The same for each job that reads the partition, so that it finds the rows which an earlier one has cached. */
  private def anywhere(partition: Int): Option[String] = inOrder.lift(partition % inOrder.size.max(1))

  /** All that the partition is computed from, from the top down. None if a lane cannot compute some of it. */
  private def lineage(rdd: RDD[_], partition: Int): Option[List[(RDD[_], Int)]] = rdd match {
    case rows: LayoutRows => Option.when(rows.mayRunInLanes)(List(rdd -> partition))
    case _: ReplicatedRdd[_] => Some(List(rdd -> partition))
    case _ if rdd.dependencies.isEmpty => None
    case _ =>
      val below = rdd.dependencies.flatMap {
        case narrow: NarrowDependency[_] if isDirect(narrow) => narrow.getParents(partition).map(lineage(narrow.rdd, _))
        case _ => Seq(None)
      }
      Option.when(below.forall(_.isDefined))(List[(RDD[_], Int)](rdd -> partition) ++ below.flatMap(_.get))
  }

  private def isDirect(dependency: NarrowDependency[_]): Boolean =
    dependency.isInstanceOf[OneToOneDependency[_]] || dependency.isInstanceOf[RangeDependency[_]]
}
