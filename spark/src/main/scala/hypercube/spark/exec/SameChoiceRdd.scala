package hypercube.spark.exec

import hypercube.core.error.{CodedException, ErrorCode}
import hypercube.spark.runtime.{DriverRequest, DriverRuntime, ExecutorRuntime}
import org.apache.spark.{Partition, TaskContext}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Attribute, UnsafeProjection, XXH64}

/**
 * The rows that a shuffle has gathered for a LIMIT, which chooses anew if that shuffle is lost. A part of a `randomSplit`
 * fails at the end of these rows unless they are, in any order, those that the first part read.
 *
 * @param splitProperty the local property that the tasks of such a part have
 */
private[spark] final class SameChoiceRdd(
    gathered: RDD[InternalRow],
    columns: Seq[Attribute],
    splitProperty: String,
    runtime: DriverRuntime)
    extends RDD[InternalRow](gathered) {
  private val account = runtime.scheduler.newShuffleId()

  /** It is held here because the driver refers to it only weakly. */
  @transient private val readings = new SameRowsRdd.FirstReadings
  runtime.open(account, readings)

  override protected def getPartitions: Array[Partition] = firstParent[InternalRow].partitions

  override def compute(partition: Partition, task: TaskContext): Iterator[InternalRow] = {
    val rows = firstParent[InternalRow].iterator(partition, task)
    if (task.getLocalProperty(splitProperty) == null) rows else compared(rows, partition.index)
  }

  private def compared(rows: Iterator[InternalRow], partition: Int): Iterator[InternalRow] = {
    val asBytes = UnsafeProjection.create(columns.map(_.dataType).toArray)
    var count, digest = 0L
    rows.map(asBytes(_)).tapEach { row =>
      count += 1
      digest += XXH64.hashUnsafeBytes(row.getBaseObject, row.getBaseOffset, row.getSizeInBytes, 0)
    } ++ {
      if (!ExecutorRuntime.here.ask[Boolean](account, DriverRequest.CompareReading(partition, count, digest))) {
        throw new CodedException(
          ErrorCode.WORKERS_LOST,
          "The rows of a randomSplit were lost and came out otherwise, so its parts would overlap. " +
            "Make the query anew and read all parts again, or give its LIMIT an order."
        )
      }
      Iterator.empty
    }
  }
}
