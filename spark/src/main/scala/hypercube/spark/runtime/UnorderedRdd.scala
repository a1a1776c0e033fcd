package hypercube.spark.runtime

import org.apache.spark.rdd.{DeterministicLevel, RDD}

/**
 * An RDD whose partitions may give their rows in another order when they are computed again. Spark must know that to
 * recover a stage that deals the rows out by their position, as `RDD.repartition` does.
 */
private[spark] trait UnorderedRdd[T] extends RDD[T] {
  override protected def getOutputDeterministicLevel: DeterministicLevel.Value =
    Seq(DeterministicLevel.UNORDERED, super.getOutputDeterministicLevel).max
}
