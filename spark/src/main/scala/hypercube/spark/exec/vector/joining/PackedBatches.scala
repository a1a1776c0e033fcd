package hypercube.spark.exec.vector.joining

import scala.jdk.CollectionConverters._

import hypercube.core.vector.RowBatch
import hypercube.core.vector.exchange.BatchCodec
import hypercube.spark.runtime.columnar.{BatchRows, ValueKinds}
import hypercube.spark.runtime.wide.WideJobs
import org.apache.spark.SparkContext
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.types.DataType

/** Rows that the driver holds, as the blocks of a [[BatchCodec]]. */
final class PackedBatches(val count: Long, val blocks: Vector[Array[Byte]]) {
  def ++(more: PackedBatches): PackedBatches = new PackedBatches(count + more.count, blocks ++ more.blocks)

  def bytes: Long = blocks.map(_.length.toLong).sum

  def rows(context: SparkContext, columns: Seq[Attribute]): BatchRows = {
    val types = columns.map(_.dataType)
    val kinds = ValueKinds.ofAll(types)
    val parts = context.parallelize(blocks, 1 + (bytes / PackedBatches.TaskBytes).toInt)
    new BatchRows(parts.mapPartitions(some => new BatchCodec(kinds).decode(some.asJava).asScala), types)
  }

  override def toString: String = s"$count rows"
}

private object PackedBatches {

  /** The blocks travel with their task, and Spark warns of a task that is twice as large. */
  private val TaskBytes = 500 << 10

  val Empty = new PackedBatches(0, Vector.empty)

  /** By a job, and in the order of the partitions. If they are more than `mostRows`, only their count is of use. */
  def collect(batches: RDD[RowBatch], types: Seq[DataType], mostRows: Long = Long.MaxValue): PackedBatches = {
    val kinds = ValueKinds.ofAll(types)
    val parts = Array.fill(batches.getNumPartitions)(Array.empty[Array[Byte]])
    var count = 0L
    val pack = (some: Iterator[RowBatch]) => {
      val codec = new BatchCodec(kinds)
      some.map(batch => batch.size -> codec.encode(batch)).toArray.unzip
    }
    val keep = (partition: Int, packed: (Array[Int], Array[Array[Byte]])) => {
      count += packed._1.map(_.toLong).sum
      if (count <= mostRows) parts(partition) = packed._2
    }
    WideJobs.allowing(batches.context)(batches.context.runJob(batches, pack, keep))
    new PackedBatches(count, parts.toVector.flatten)
  }
}
