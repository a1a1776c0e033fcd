package hypercube.spark.family

import java.util.Arrays

import org.apache.spark.{Partition, SparkContext, TaskContext}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.UnsafeRow
import org.apache.spark.unsafe.Platform

/** Rows end to end, each after its length. */
private final class Packed(val bytes: Array[Byte], val fields: Int, val count: Int) extends Serializable {

  /** Each row is good until the next is asked for. */
  def rows: Iterator[UnsafeRow] = {
    val row = new UnsafeRow(fields)
    var at = Platform.BYTE_ARRAY_OFFSET.toLong
    Iterator.fill(count) {
      row.pointTo(bytes, at + Packed.HeaderBytes, Platform.getInt(bytes, at))
      at += Packed.HeaderBytes + row.getSizeInBytes
      row
    }
  }
}

private object Packed {
  private val HeaderBytes = 8
  private val FullBytes = 1 << 19

  def all(rows: Iterator[UnsafeRow], fields: Int): Iterator[Packed] =
    Iterator.continually(rows).takeWhile(_.hasNext).map { _ =>
      var bytes = new Array[Byte](1024)
      var (length, count) = (0, 0)
      while (length < FullBytes && rows.hasNext) {
        val row = rows.next()
        val end = length + HeaderBytes + row.getSizeInBytes
        if (end > bytes.length) bytes = Arrays.copyOf(bytes, math.max(end, 2 * bytes.length))
        Platform.putInt(bytes, Platform.BYTE_ARRAY_OFFSET.toLong + length, row.getSizeInBytes)
        row.writeToMemory(bytes, Platform.BYTE_ARRAY_OFFSET.toLong + length + HeaderBytes)
        length = end
        count += 1
      }
      new Packed(Arrays.copyOf(bytes, length), fields, count)
    }
}

/** Rows that the driver holds, handed to the tasks that read them. */
private final class PackedRdd(context: SparkContext, @transient private val all: Seq[Packed])
    extends RDD[InternalRow](context, Nil) {
  override protected def getPartitions: Array[Partition] = {
    val groups = if (all.isEmpty) Seq(all) else all.grouped(PackedRdd.PerTask).toSeq
    groups.zipWithIndex.map { case (some, index) => PackedRdd.Part(index, some.toList) }.toArray
  }

  override def compute(part: Partition, task: TaskContext): Iterator[InternalRow] =
    part.asInstanceOf[PackedRdd.Part].some.iterator.flatMap(_.rows)
}

private object PackedRdd {
  private val PerTask = 16

  private final case class Part(index: Int, some: Seq[Packed]) extends Partition
}
