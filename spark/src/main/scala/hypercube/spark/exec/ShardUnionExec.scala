package hypercube.spark.exec

import hypercube.spark.layout.ShardPartitioning
import org.apache.spark.{OneToOneDependency, Partition, TaskContext}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.physical.Partitioning
import org.apache.spark.sql.execution.{SparkPlan, UnionExec}

/** A UNION ALL of branches that are placed alike. Each partition has that partition of every branch. */
final case class ShardUnionExec(children: Seq[SparkPlan], key: ShardPartitioning.Places) extends SparkPlan {
  override def output: Seq[Attribute] = UnionExec(children).output

  override def outputPartitioning: Partitioning = key.in(output)

  override protected def doExecute(): RDD[InternalRow] = new ShardUnionExec.Zipped(children.map(_.execute()))

  override protected def withNewChildrenInternal(others: IndexedSeq[SparkPlan]): SparkPlan = copy(children = others)
}

private[spark] object ShardUnionExec {
  private final case class Parts(index: Int, ofBranches: Seq[Partition]) extends Partition

  private final class Zipped(branches: Seq[RDD[InternalRow]])
      extends RDD[InternalRow](branches.head.context, branches.map(new OneToOneDependency(_))) {

    override protected def getPartitions: Array[Partition] =
      branches.map(_.partitions.toSeq).transpose.zipWithIndex.map { case (parts, index) => Parts(index, parts) }.toArray

    override def compute(partition: Partition, task: TaskContext): Iterator[InternalRow] =
      branches.zip(partition.asInstanceOf[Parts].ofBranches).iterator.flatMap { case (branch, part) =>
        branch.iterator(part, task)
      }
  }
}
