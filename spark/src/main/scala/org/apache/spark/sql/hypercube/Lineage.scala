package org.apache.spark.sql.hypercube

import scala.collection.mutable

import org.apache.spark.NarrowDependency
import org.apache.spark.rdd.{ParallelCollectionRDD, RDD}

object Lineage {

  /** The RDDs themselves, and all that they are computed from. */
  def of(rdds: RDD[_]*): Seq[RDD[_]] = {
    val found = mutable.LinkedHashSet.from[RDD[_]](rdds)
    val unvisited = mutable.Stack.from[RDD[_]](rdds)
    while (unvisited.nonEmpty) unvisited.pop().dependencies.map(_.rdd).filter(found.add(_)).foreach(unvisited.push(_))
    found.toSeq
  }

  /** Whether the partition is computed only from rows that the driver sends along with its task. */
  def isFromTheDriver(rdd: RDD[_], partition: Int): Boolean = rdd.isInstanceOf[ParallelCollectionRDD[_]] ||
    rdd.dependencies.nonEmpty && rdd.dependencies.forall {
      case narrow: NarrowDependency[_] => narrow.getParents(partition).forall(isFromTheDriver(narrow.rdd, _))
      case _ => false
    }

  def awaitsCheckpoint(rdd: RDD[_]): Boolean = rdd.checkpointData.exists(!_.isCheckpointed)
}
