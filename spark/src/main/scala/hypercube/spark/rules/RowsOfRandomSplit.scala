package hypercube.spark.rules

import org.apache.spark.TaskContext
import org.apache.spark.rdd.RDD
import org.apache.spark.scheduler.hypercube.SparkJob
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Ascending, Attribute, RowOrdering, SortOrder, UnsafeProjection}
import org.apache.spark.sql.execution.{LocalTableScanExec, SortExec}

/**
 * An RDD's `randomSplit` draws by a row's position, anew for each part, and a block gives a partition's rows in another
 * order each time. No plan shows that its RDD will be split, so the job tells its tasks, which then sort the block's rows.
 */
private[spark] object RowsOfRandomSplit {
  private val IsSplit: String = "spark.hypercube.job.isRandomSplit"

  def tellTasksOf(job: SparkJob): Unit = if (job.splitsAtRandom) job.properties.setProperty(IsSplit, "true")

  def sortedIfSplit(rows: RDD[InternalRow], columns: Seq[Attribute]): RDD[InternalRow] = rows.mapPartitions { part =>
    if (columns.isEmpty || TaskContext.get().getLocalProperty(IsSplit) == null) part else sorted(part, columns)
  }

  private def sorted(rows: Iterator[InternalRow], columns: Seq[Attribute]): Iterator[InternalRow] = {
    val keys = columns.filter(column => RowOrdering.isOrderable(column.dataType)) :+ RowBytes(columns)
    val sort = SortExec(keys.map(SortOrder(_, Ascending)), global = false, LocalTableScanExec(columns, Nil, None))
    val asBytes = UnsafeProjection.create(columns, columns)
    sort.createSorter().sort(rows.map(asBytes(_)))
  }
}
