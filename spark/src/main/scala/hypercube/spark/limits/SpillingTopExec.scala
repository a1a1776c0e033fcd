package hypercube.spark.limits

import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{NamedExpression, SortOrder}
import org.apache.spark.sql.catalyst.plans.physical.SinglePartition
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec

/**
 * An `ORDER BY` with a large `LIMIT`. Spark's own operator keeps twice so many rows in each task, outside its memory pool. This
 * one moves the same rows, but sorts them with a sorter that spills. It is a subclass, so that all rules treat the two alike.
 */
private final class SpillingTopExec(
    rows: Int,
    order: Seq[SortOrder],
    columns: Seq[NamedExpression],
    input: SparkPlan,
    skipped: Int)
    extends TakeOrderedAndProjectExec(rows, order, columns, input, skipped) {

  override def executeCollect(): Array[InternalRow] = RDDScanExec(output, execute(), nodeName).executeCollect()

  override protected def doExecute(): RDD[InternalRow] = {
    val ofEach = firstOf(child)
    val first =
      if (ofEach.getNumPartitions == 1) ofEach
      else if (ofEach.getNumPartitions == 0) sparkContext.parallelize(Seq.empty[InternalRow], 1)
      else {
        val serializer = new UnsafeRowSerializer(child.output.size)
        val shuffle =
          ShuffleExchangeExec.prepareShuffleDependency(ofEach, child.output, SinglePartition, serializer, metrics)
        firstOf(scanOf(new ShuffledRowRDD(shuffle, metrics)))
      }
    val dropped = offset
    ProjectExec(projectList, scanOf(first.mapPartitions(_.drop(dropped)))).execute()
  }

  override def canEqual(other: Any): Boolean = other.isInstanceOf[SpillingTopExec]

  override def equals(other: Any): Boolean = canEqual(other) && super.equals(other)

  override def hashCode: Int = super.hashCode

  override protected def withNewChildInternal(other: SparkPlan): SparkPlan =
    new SpillingTopExec(limit, sortOrder, projectList, other, offset)

  private def firstOf(plan: SparkPlan): RDD[InternalRow] = {
    val isSorted = SortOrder.orderingSatisfies(plan.outputOrdering, sortOrder)
    LocalLimitExec(limit, if (isSorted) plan else SortExec(sortOrder, global = false, plan)).execute()
  }

  private def scanOf(rdd: RDD[InternalRow]): SparkPlan = RDDScanExec(child.output, rdd, nodeName)
}

private object SpillLargeTops extends ColumnarRule {
  private val MostRowsInHeap = 100000

  override def preColumnarTransitions: Rule[SparkPlan] = new Rule[SparkPlan] {
    override def apply(plan: SparkPlan): SparkPlan = plan.transformUp {
      case top: TakeOrderedAndProjectExec if top.limit > MostRowsInHeap =>
        new SpillingTopExec(top.limit, top.sortOrder, top.projectList, top.child, top.offset)
    }
  }
}
