package hypercube.spark.exec

import hypercube.spark.planner.rules.SortIfSplitExec
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.physical.SinglePartition
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec

/**
 * Gathers the rows for the RDD of a query's last LIMIT or OFFSET. Spark would do that in a shuffle that no plan shows, and
 * whose blocks arrive in any order. Here a job that splits gets them in the order of the child's partitions. Rows that are
 * collected pass through no shuffle, as in Spark.
 *
 * @param limit how many of the first rows are needed, or -1 for all
 */
private[spark] final case class GatherFirstRowsExec(limit: Int, child: SparkPlan) extends UnaryExecNode {
  override def output: Seq[Attribute] = child.output

  override def executeCollect(): Array[InternalRow] = child.executeCollect()

  override def executeTake(count: Int): Array[InternalRow] = child.executeTake(count)

  override protected def doExecute(): RDD[InternalRow] =
    if (child.execute().getNumPartitions <= 1) child.execute()
    else {
      val position = Alias(MonotonicallyIncreasingID(), "position")()
      val first = if (limit >= 0) LocalLimitExec(limit, child) else child
      val gathered = ShuffleExchangeExec(SinglePartition, ProjectExec(output :+ position, first))
      val byPosition = Seq(SortOrder(position.toAttribute, Ascending))
      ProjectExec(output, SortIfSplitExec(byPosition, gathered, isGathered = true)).execute()
    }

  override protected def withNewChildInternal(other: SparkPlan): SparkPlan = copy(child = other)
}
