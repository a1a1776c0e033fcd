package hypercube.spark.exec

import scala.collection.concurrent.TrieMap
import scala.reflect.ClassTag

import hypercube.core.error.{CodedException, ErrorCode}
import hypercube.core.tile.ColumnarRows
import hypercube.spark.runtime.{DriverRequest, DriverRuntime, ExecutorRuntime, RequestHandler}
import org.apache.spark.{Partition, TaskContext}
import org.apache.spark.rdd.RDD

/**
 * Fails at the end of a partition whose rows, in any order, are not those of its first whole reading. Key filters from
 * one reading would drop the partners of another. Nothing may be made known of a partition before its end.
 *
 * @param readings is held here because the driver refers to it only weakly
 */
private[exec] final class SameRowsRdd[T: ClassTag] private (
    chunks: RDD[T],
    measure: T => (Int, Long),
    account: Int,
    @transient val readings: RequestHandler)
    extends RDD[T](chunks) {
  override protected def getPartitions: Array[Partition] = firstParent[T].partitions

  override def compute(partition: Partition, task: TaskContext): Iterator[T] = {
    var rows, digest = 0L
    firstParent[T].iterator(partition, task).tapEach { chunk =>
      val (size, own) = measure(chunk)
      rows += size
      digest += own
    } ++ {
      if (!ExecutorRuntime.here.ask[Boolean](account, DriverRequest.CompareReading(partition.index, rows, digest))) {
        throw new CodedException(
          ErrorCode.WORKERS_LOST,
          "Part of an input was read again and gave other rows, but a join needs one reading of each. " +
            "Make the query anew, or checkpoint that input first."
        )
      }
      Iterator.empty
    }
  }
}

private[spark] object SameRowsRdd {
  def of(chunks: RDD[ColumnarRows], runtime: DriverRuntime): RDD[ColumnarRows] =
    measured(chunks, runtime)(chunk => (chunk.size, chunk.digest))

  /** @param measure gives a chunk's rows, and the sum of their hashes */
  def measured[T: ClassTag](chunks: RDD[T], runtime: DriverRuntime)(measure: T => (Int, Long)): RDD[T] = {
    val (account, readings) = (runtime.scheduler.newShuffleId(), new FirstReadings)
    runtime.open(account, readings)
    new SameRowsRdd(chunks, measure, account, readings)
  }

  private[exec] final class FirstReadings extends RequestHandler {
    private val byPartition = TrieMap.empty[Int, DriverRequest.CompareReading]

    override def answer(request: DriverRequest): Any = request match {
      case reading: DriverRequest.CompareReading => byPartition.getOrElseUpdate(reading.partition, reading) == reading
      case other => throw new IllegalArgumentException(s"$other is not a reading of an input")
    }
  }
}
