package hypercube.spark.exec

import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Attribute, Expression, RowOrdering, SortOrder, UnsafeProjection}
import org.apache.spark.sql.catalyst.plans.physical.Partitioning
import org.apache.spark.sql.execution.{SparkPlan, UnaryExecNode}

/** Passes on rows that are sorted by the keys. It reads the keys of only a few, evenly spaced. */
private[spark] final case class WindowSizeCheckExec(keys: Seq[Expression], mostRows: Int, child: SparkPlan)
    extends UnaryExecNode {
  override def output: Seq[Attribute] = child.output

  override def outputOrdering: Seq[SortOrder] = child.outputOrdering

  override def outputPartitioning: Partitioning = child.outputPartitioning

  override protected def doExecute(): RDD[InternalRow] = {
    val check = new PartitionSizeCheck(keys, output, mostRows)
    child.execute().mapPartitions(check.over, preservesPartitioning = true)
  }

  override protected def withNewChildInternal(other: SparkPlan): SparkPlan = copy(child = other)
}

/**
 * Compares rows that are `mostRows` apart, and so catches every partition of twice that size. Spark fails by itself on
 * the ones in between, for which its count is negative.
 */
private final class PartitionSizeCheck(keys: Seq[Expression], columns: Seq[Attribute], mostRows: Int)
    extends Serializable {
  def over(rows: Iterator[InternalRow]): Iterator[InternalRow] = {
    var rowsSinceSample = 0
    var lastSample = Option.empty[InternalRow]
    rows.tapEach { row =>
      rowsSinceSample += 1
      if (rowsSinceSample == mostRows) {
        val sample = UnsafeProjection.create(keys, columns)(row)
        if (lastSample.exists(areEqual(_, sample))) refuse()
        lastSample = Some(sample)
        rowsSinceSample = 0
      }
    }
  }

  private def areEqual(first: InternalRow, second: InternalRow): Boolean =
    RowOrdering.createNaturalAscendingOrdering(keys.map(_.dataType)).equiv(first, second)

  private def refuse(): Nothing = throw new UnsupportedOperationException(
    f"One partition of a window has more than $mostRows%,d rows, which is all that Spark can count. " +
      "Add columns to its PARTITION BY, or compute the totals with GROUP BY and join them back.")
}
