package hypercube.spark.round

import hypercube.core.tile.Rows
import hypercube.spark.site.{Joining, Seat}
import org.apache.spark.{NarrowDependency, Partition, TaskContext}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow

/**
 * The join's output, with a partition for each seat.
 *
 * @param dispatcher lives as long as this does
 */
private final class JoinRdd(scan: RDD[Rows], joining: Joining, seats: Int, @transient val dispatcher: Dispatcher)
    extends RDD[InternalRow](scan.sparkContext, Seq(new JoinRdd.InCaseOfLoss(scan))) {

  override protected def getPartitions: Array[Partition] = Array.tabulate(seats)(JoinRdd.SeatPartition)

  override def compute(seat: Partition, task: TaskContext): Iterator[InternalRow] =
    new Seat(joining, firstParent[Rows], seat.index, task)
}

private object JoinRdd {
  private final case class SeatPartition(index: Int) extends Partition

  /** No seat needs any split, but any may have to map one again, and Spark must then know what that depends on. */
  private final class InCaseOfLoss(scan: RDD[Rows]) extends NarrowDependency[Rows](scan) {
    override def getParents(seat: Int): Seq[Int] = Nil
  }
}
