package hypercube.spark.scope

import scala.collection.mutable
import scala.reflect.ClassTag

import org.apache.spark.{Partition, ShuffleDependency, SparkContext, TaskContext}
import org.apache.spark.rdd.RDD
import org.apache.spark.storage.StorageLevel

/** An RDD that is computed from stored rows, although they are not among its dependencies. */
trait ReadsStoredRows {
  def storedRows: Seq[RDD[_]]
}

/** A join's input, which Spark caches for the join alone. It is not one of the program's caches. */
private[spark] final class CachedInput[T: ClassTag](rows: RDD[T]) extends RDD[T](rows) {
  persist(StorageLevel.MEMORY_AND_DISK)

  override protected def getPartitions: Array[Partition] = firstParent[T].partitions

  override def compute(partition: Partition, task: TaskContext): Iterator[T] = firstParent[T].iterator(partition, task)
}

/** What RDDs are computed from. A program's cache or lazy checkpoint may compute its rows after their query has ended. */
object Lineage {

  /** The RDDs themselves, and all that they are computed from. */
  def of(rdds: RDD[_]*): Seq[RDD[_]] = {
    val found = mutable.LinkedHashSet.from[RDD[_]](rdds)
    val unvisited = mutable.Stack.from[RDD[_]](rdds)
    while (unvisited.nonEmpty) sourcesOf(unvisited.pop()).filter(found.add(_)).foreach(unvisited.push(_))
    found.toSeq
  }

  private[scope] def cacheReads(rdd: RDD[_]): Boolean = ofCaches(rdd.context).contains(rdd)

  private[scope] def cacheReadsShuffle(context: SparkContext, id: Int): Boolean =
    ofCaches(context).flatMap(_.dependencies).exists {
      case shuffle: ShuffleDependency[_, _, _] => shuffle.shuffleId == id
      case _ => false
    }

  private def ofCaches(context: SparkContext): Seq[RDD[_]] =
    of(context.getPersistentRDDs.values.filterNot(_.isInstanceOf[CachedInput[_]]).toSeq: _*)

  private def sourcesOf(rdd: RDD[_]): Seq[RDD[_]] = rdd match {
    case reader: ReadsStoredRows => rdd.dependencies.map(_.rdd) ++ reader.storedRows
    case _ => rdd.dependencies.map(_.rdd)
  }
}
