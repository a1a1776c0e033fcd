package hypercube.spark.exec.grid

import hypercube.core.tile.ColumnarRows
import hypercube.spark.runtime.UnorderedRdd
import org.apache.spark.{NarrowDependency, Partition, TaskContext}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.hypercube.Lineage

/**
 * The join's output, as an RDD. A partition has no fixed rows: its task asks the driver for slices to join.
 *
 * @param handler is held here because the driver refers to it only weakly
 */
private[grid] final class JoinRdd(
    scan: RDD[ColumnarRows],
    descriptor: JoinTaskDescriptor,
    partitionCount: Int,
    @transient val handler: TaskRequestHandler)
    extends RDD[InternalRow](scan.sparkContext, Seq(new JoinRdd.RecoveryDependency(scan)))
    with UnorderedRdd[InternalRow] {

  override protected def getPartitions: Array[Partition] = Array.tabulate(partitionCount)(JoinRdd.JoinPartition)

  override def compute(partition: Partition, task: TaskContext): Iterator[InternalRow] =
    JoinTask.rows(descriptor, firstParent[ColumnarRows], partition.index, task)
}

private[spark] object JoinRdd {

  /** What the joins below have added to their retry budgets by ending. A query that runs them again must pay for it. */
  def takeRenewedRows(rows: RDD[_]): Long =
    Lineage.of(rows).collect { case join: JoinRdd => join.handler.takeRenewedRows() }.sum

  private final case class JoinPartition(index: Int) extends Partition

  /**
   * No partition reads a split, but any may have to map a lost one again. This dependency tells Spark what that needs.
   */
  private final class RecoveryDependency(scan: RDD[ColumnarRows]) extends NarrowDependency[ColumnarRows](scan) {
    override def getParents(partition: Int): Seq[Int] = Nil
  }
}
