package hypercube.spark.round

import java.util.concurrent.locks.ReentrantLock

import scala.collection.concurrent.TrieMap
import scala.collection.mutable

import hypercube.core.tile.Rows
import hypercube.spark.columns.Words
import hypercube.spark.recognise.Source
import hypercube.spark.site.{Order, Site}
import org.apache.spark.{Partition, TaskContext}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation

/** Some columns of a table that never changes, decoded once and kept in the executors' memory for every query. */
private final class Resident(desk: Desk, val snapshot: String, val columns: Seq[String], val scan: RDD[Rows]) {

  /** By split, the executor that scanned it last. */
  val homes: TrieMap[Int, String] = TrieMap.empty

  private val settling = new ReentrantLock

  /** Scans the splits that have no living home. Queries that come meanwhile wait, and do not scan them too. */
  def settle(): Unit = {
    settling.lockInterruptibly()
    try {
      val alive = desk.scheduler.executors
      val homeless = scan.partitions.indices.filterNot(homes.get(_).exists(alive))
      val family = scan.id
      if (homeless.nonEmpty) {
        desk.context.runJob(
          new Placed(scan, evenly(homeless)),
          (task: TaskContext, rows: Iterator[Rows]) => Site.here.keep(family, task.partitionId(), rows),
          homeless,
          (index: Int, executor: String) => homes(homeless(index)) = executor
        )
      }
    } finally settling.unlock()
  }

  /** Every pass waits for the executor with the most splits, so evenness comes before nearness to the files. */
  private def evenly(splits: Seq[Int]): Map[Int, String] = {
    val executors = desk.scheduler.locations
    val counts = mutable.Map.from(executors.keys.map(executor => executor -> homes.values.count(_ == executor)))
    val fair = (scan.partitions.length - 1) / math.max(1, executors.size) + 1
    val byHost = executors.keys.groupBy(executors(_)._1)
    def give(split: Int, executor: String) = {
      counts(executor) += 1
      split -> executors(executor)._2
    }
    val near = splits.flatMap { split =>
      val holders = desk.scheduler.preferredHosts(scan, split)
      holders.flatMap(byHost.getOrElse(_, Nil)).minByOption(counts).filter(counts(_) < fair).map(give(split, _))
    }.toMap
    near ++ splits.filterNot(near.contains).flatMap(split => counts.keys.minByOption(counts).map(give(split, _)))
  }
}

/** The same rows, with the executor that each split should be computed on. */
private final class Placed(scan: RDD[Rows], @transient private val locations: Map[Int, String])
    extends RDD[Rows](scan) {
  override protected def getPartitions: Array[Partition] = firstParent[Rows].partitions
  override protected def getPreferredLocations(split: Partition): Seq[String] = locations.get(split.index).toSeq
  override def compute(split: Partition, task: TaskContext): Iterator[Rows] = firstParent[Rows].iterator(split, task)
}

private final class Residents(desk: Desk) {
  private val recent = mutable.ArrayDeque.empty[Resident]

  /** The resident that has the source's columns, if the source is a table that says it never changes. */
  def of(session: SparkSession, source: Source): Option[Resident] = source.plan match {
    case table: DataSourceV2Relation
        if source.scanned.forall(column => table.table.columns.exists(_.name == column.name)) =>
      Option(table.table.properties.get(Residents.SnapshotProperty)).map { snapshot =>
        synchronized {
          val needed = source.scanned.map(_.name)
          val widest = recent.filter(_.snapshot == snapshot).maxByOption(_.columns.size)
          val resident = widest.filter(known => needed.forall(known.columns.contains)).getOrElse {
            // A narrow table is taken whole, since the next query will want its other columns.
            val words = table.output.filter(column => Words.hold(column.dataType)).map(_.name)
            val names = needed ++ widest.fold(if (words.size <= Residents.NarrowColumns) words else Nil)(_.columns)
            val columns = table.output.filter(column => names.contains(column.name))
            new Resident(desk, snapshot, columns.map(_.name), Scans.rows(session, table, columns, None))
          }
          recent.filterInPlace(_ ne resident).append(resident)
          if (recent.size > Residents.MaxTables) retire(recent.removeHead())
          resident
        }
      }
    case _ => None
  }

  /** Queries that still read it will find its splits gone, and scan them. */
  private def retire(resident: Resident): Unit = desk.tellAll(Order.Evict(Seq(resident.scan.id)))
}

private object Residents {
  private val SnapshotProperty = "hypercube.snapshot"
  private val NarrowColumns = 8
  private val MaxTables = 32
}
