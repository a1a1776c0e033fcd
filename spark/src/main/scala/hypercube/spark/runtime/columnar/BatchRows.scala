package hypercube.spark.runtime.columnar

import hypercube.core.tile.ColumnarRows
import hypercube.core.vector.RowBatch
import hypercube.spark.runtime.codegen.ColumnPacker
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.types.DataType
import org.apache.spark.{InterruptibleIterator, Partition, TaskContext}

/**
 * Batches in the guise of Spark's rows. Rows are made only for a reader that computes this RDD, so batches pass unchanged
 * through every operator that merely hands its child's RDD on.
 */
final class BatchRows(val batches: RDD[RowBatch], types: Seq[DataType]) extends RDD[InternalRow](batches) {
  override protected def getPartitions: Array[Partition] = batches.partitions

  override def compute(partition: Partition, task: TaskContext): Iterator[InternalRow] =
    new InterruptibleIterator[InternalRow](task, Batches.toRows(batches.iterator(partition, task), types))
}

object BatchRows {

  /** The batches that the rows stand for, or else the rows packed into batches. */
  def batchesOf(rows: RDD[InternalRow], types: Seq[DataType]): RDD[RowBatch] = rows match {
    case own: BatchRows => own.batches
    case _ => rows.mapPartitions(Batches.fromRows(_, types))
  }

  /** The same in chunks, as cells and stores take them. */
  def chunksOf(rows: RDD[InternalRow], types: Seq[DataType]): RDD[ColumnarRows] = rows match {
    case own: BatchRows =>
      own.batches.mapPartitions(some => ColumnPacker.ofColumns(some.map(Batches.toColumnar(_, types)), types))
    case _ => rows.mapPartitions(ColumnPacker.ofRows(_, types))
  }
}

/** An operator whose `execute` gives [[BatchRows]], so that a pipeline may start from it. */
trait BatchSourceExec extends SparkPlan {

  /** Whether a partition has whole shards one after another, each in its own order, or else one heavy key. */
  def hasShardsOrder: Boolean = false
}

/** An operator that reads its first child by [[BatchRows.batchesOf]], so that a pipeline may end at it. */
trait BatchReaderExec extends SparkPlan
