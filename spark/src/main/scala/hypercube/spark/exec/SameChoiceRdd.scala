package hypercube.spark.exec

import hypercube.core.error.{CodedException, ErrorCode}
import hypercube.spark.runtime.{DriverRequest, DriverRuntime, ExecutorRuntime}
import org.apache.spark.{Partition, TaskContext}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Attribute, UnsafeProjection, XXH64}

/**
 * Rows that may come out otherwise after a loss: those that a shuffle has gathered for a LIMIT, or the ties of a sorted cache.
 * A part of a `randomSplit` fails at the end of these rows unless they are those that the first part read.
 *
 * @param isSplit whether a task computes such a part
 * @param inOrder whether their order counts too
 */
private[spark] final class SameChoiceRdd(
    chosen: RDD[InternalRow],
    columns: Seq[Attribute],
    isSplit: TaskContext => Boolean,
    inOrder: Boolean,
    runtime: DriverRuntime)
    extends RDD[InternalRow](chosen) {
  private val account = runtime.scheduler.newShuffleId()

  /** It is held here because the driver refers to it only weakly. */
  @transient private val readings = new SameRowsRdd.FirstReadings
  runtime.open(account, readings)

  override protected def getPartitions: Array[Partition] = firstParent[InternalRow].partitions

  override def compute(partition: Partition, task: TaskContext): Iterator[InternalRow] = {
    val rows = firstParent[InternalRow].iterator(partition, task)
    if (isSplit(task)) compared(rows, partition.index) else rows
  }

  private def compared(rows: Iterator[InternalRow], partition: Int): Iterator[InternalRow] = {
    val asBytes = UnsafeProjection.create(columns.map(_.dataType).toArray)
    var count, digest = 0L
    rows.map(asBytes(_)).tapEach { row =>
      count += 1
      digest += XXH64
        .hashUnsafeBytes(row.getBaseObject, row.getBaseOffset, row.getSizeInBytes, if (inOrder) count else 0)
    } ++ {
      if (!ExecutorRuntime.here.ask[Boolean](account, DriverRequest.CompareReading(partition, count, digest))) {
        throw new CodedException(
          ErrorCode.WORKERS_LOST,
          "The rows of a randomSplit were lost and came out otherwise, so its parts would overlap. " +
            "Make the query anew and read all parts again, or give it an order without ties."
        )
      }
      Iterator.empty
    }
  }
}
