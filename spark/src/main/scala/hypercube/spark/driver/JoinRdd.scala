package hypercube.spark.driver

import hypercube.core.tile.ColumnarRows
import hypercube.spark.executor.{JoinTask, JoinTaskDescriptor}
import org.apache.spark.{NarrowDependency, Partition, TaskContext}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow

/**
 * The join's output, with a partition for each seat.
 *
 * @param dispatcher lives as long as this does
 */
private final class JoinRdd(
    scan: RDD[ColumnarRows],
    joining: JoinTaskDescriptor,
    seats: Int,
    @transient val dispatcher: TaskRequestHandler)
    extends RDD[InternalRow](scan.sparkContext, Seq(new JoinRdd.RecoveryDependency(scan))) {

  override protected def getPartitions: Array[Partition] = Array.tabulate(seats)(JoinRdd.JoinPartition)

  override def compute(seat: Partition, task: TaskContext): Iterator[InternalRow] =
    new JoinTask(joining, firstParent[ColumnarRows], seat.index, task)
}

private object JoinRdd {
  private final case class JoinPartition(index: Int) extends Partition

  /** No seat needs any split, but any may have to map one again, and Spark must then know what that depends on. */
  private final class RecoveryDependency(scan: RDD[ColumnarRows]) extends NarrowDependency[ColumnarRows](scan) {
    override def getParents(seat: Int): Seq[Int] = Nil
  }
}
