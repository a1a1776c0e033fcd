package hypercube.spark.family

import hypercube.spark.codegen.PackedRows
import org.apache.spark.{Partition, SparkContext, TaskContext}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow

/** Rows that the driver holds, handed to the tasks that read them. */
private final class PackedRdd(context: SparkContext, @transient private val all: Seq[PackedRows])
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

  private final case class Part(index: Int, some: Seq[PackedRows]) extends Partition
}
