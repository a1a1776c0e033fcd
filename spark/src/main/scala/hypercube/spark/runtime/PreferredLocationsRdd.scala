package hypercube.spark.runtime

import hypercube.core.tile.ColumnarRows
import org.apache.spark.{Partition, TaskContext}
import org.apache.spark.rdd.RDD

/** Gives the rows of `scan`, and tells Spark on which executors each split should be computed. */
private[spark] final class PreferredLocationsRdd(
    scan: RDD[ColumnarRows],
    @transient private val locations: Map[Int, Seq[String]])
    extends RDD[ColumnarRows](scan) {
  override protected def getPartitions: Array[Partition] = firstParent[ColumnarRows].partitions
  override protected def getPreferredLocations(split: Partition): Seq[String] = locations.getOrElse(split.index, Nil)
  override def compute(split: Partition, task: TaskContext): Iterator[ColumnarRows] =
    firstParent[ColumnarRows].iterator(split, task)
}
