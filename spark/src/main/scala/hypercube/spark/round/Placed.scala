package hypercube.spark.round

import hypercube.core.tile.Rows
import org.apache.spark.{Partition, TaskContext}
import org.apache.spark.rdd.RDD

/** The same rows, with the executors that each split should be computed on. */
private final class Placed(scan: RDD[Rows], @transient private val locations: Map[Int, Seq[String]])
    extends RDD[Rows](scan) {
  override protected def getPartitions: Array[Partition] = firstParent[Rows].partitions
  override protected def getPreferredLocations(split: Partition): Seq[String] = locations.getOrElse(split.index, Nil)
  override def compute(split: Partition, task: TaskContext): Iterator[Rows] = firstParent[Rows].iterator(split, task)
}
