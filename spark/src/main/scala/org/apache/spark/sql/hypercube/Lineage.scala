package org.apache.spark.sql.hypercube

import scala.collection.mutable

import org.apache.spark.rdd.RDD

object Lineage {

  /** The RDDs themselves, and all that they are computed from. */
  def of(rdds: RDD[_]*): Seq[RDD[_]] = {
    val found = mutable.LinkedHashSet.from[RDD[_]](rdds)
    val unvisited = mutable.Stack.from[RDD[_]](rdds)
    while (unvisited.nonEmpty) unvisited.pop().dependencies.map(_.rdd).filter(found.add(_)).foreach(unvisited.push(_))
    found.toSeq
  }

  def awaitsCheckpoint(rdd: RDD[_]): Boolean = rdd.checkpointData.exists(!_.isCheckpointed)
}
