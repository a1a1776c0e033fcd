package hypercube.spark.driver

import java.util.concurrent.ConcurrentHashMap
import java.util.concurrent.locks.ReentrantLock

import scala.collection.{concurrent, mutable}
import scala.jdk.CollectionConverters._

import hypercube.core.tile.ColumnarRows
import hypercube.spark.codegen.WordTypes
import hypercube.spark.executor.{ExecutorCommand, ExecutorRuntime}
import hypercube.spark.recognise.{CanonicalJoin, JoinSource}
import org.apache.spark.TaskContext
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation

/** Some columns of a table that never changes, decoded once and kept in the executors' memory for every query. */
private final class Resident(
    runtime: DriverRuntime,
    val snapshot: String,
    val columns: Seq[String],
    val scan: RDD[ColumnarRows],
    tableRows: Option[Long]) {

  /** By split, the executor that scanned it last. */
  val locations: concurrent.Map[Int, String] = new ConcurrentHashMap[Int, String]().asScala

  /** By split, once it is settled. */
  val rows = new Array[Long](scan.partitions.length)

  private val settling = new ReentrantLock

  /**
   * Scans the splits that no executor holds, or only a dead or slow one. Queries that come meanwhile do not scan them
   * too.
   */
  def settle(): Unit = {
    settling.lockInterruptibly()
    try {
      val alive = runtime.scheduler.executors
      locations.filterInPlace((_, holder) => alive(holder) && !runtime.slowExecutors.has(holder))
      val unlocated = scan.partitions.indices.filterNot(locations.contains)
      if (unlocated.nonEmpty) {
        runtime.context.runJob(
          new PreferredLocationsRdd(scan, evenly(unlocated)),
          Resident.keep(scan.id),
          unlocated,
          (index: Int, kept: (String, Long)) => {
            rows(unlocated(index)) = kept._2
            locations(unlocated(index)) = kept._1
          }
        )
      }
      for (expected <- tableRows if rows.sum != expected) {
        locations.clear()
        throw new IllegalStateException(s"A scan of $snapshot gave ${rows.sum} rows, but the table has $expected")
      }
    } finally settling.unlock()
  }

  /** Every pass waits for the executor with the most splits, so evenness comes before nearness to the files. */
  private def evenly(splits: Seq[Int]): Map[Int, Seq[String]] = {
    val executors = runtime.slowExecutors.others
    val held = locations.values.groupMapReduce(identity)(_ => 1)(_ + _)
    val counts = mutable.Map.from(executors.keys.map(executor => executor -> held.getOrElse(executor, 0)))
    val emptiest =
      counts.values.minOption.fold(Seq.empty[String])(least => counts.keys.filter(counts(_) == least).toSeq)
    if (emptiest.size >= 2 * splits.size) {
      // After a loss, each split takes the first free slot among executors that no other split may take.
      emptiest.zipWithIndex.groupMap { case (_, at) => splits(at % splits.size) }(next => executors(next._1)._2)
    } else {
      val fair = (scan.partitions.length - 1) / math.max(1, executors.size) + 1
      val byHost = executors.keys.groupBy(executors(_)._1)
      def give(split: Int, executor: String) = {
        counts(executor) += 1
        split -> Seq(executors(executor)._2)
      }
      val near = splits.flatMap { split =>
        val holders = runtime.scheduler.preferredHosts(scan, split)
        holders.flatMap(byHost.getOrElse(_, Nil)).minByOption(counts).filter(counts(_) < fair).map(give(split, _))
      }.toMap
      near ++ splits.filterNot(near.contains).flatMap(split => counts.keys.minByOption(counts).map(give(split, _)))
    }
  }
}

private object Resident {
  private def keep(cacheId: Int): (TaskContext, Iterator[ColumnarRows]) => (String, Long) =
    (task, rows) => ExecutorRuntime.here.keep(cacheId, task.partitionId(), rows)
}

private final class Residents(runtime: DriverRuntime) {
  private val recent = mutable.ArrayDeque.empty[Resident]

  /** Opening a table reads its metadata, and a query that waits for that must be able to give up. */
  private val opening = new ReentrantLock

  /** The resident that has the source's columns, if the source is a table that says it never changes. */
  def of(session: SparkSession, source: JoinSource): Option[Resident] = source.plan match {
    case table: DataSourceV2Relation
        if source.scanned.forall(column => table.table.columns.exists(_.name == column.name)) =>
      CanonicalJoin.snapshot(table).map { snapshot =>
        opening.lockInterruptibly()
        try {
          val needed = source.scanned.map(_.name)
          val widest = recent.filter(_.snapshot == snapshot).maxByOption(_.columns.size)
          val resident = widest.filter(known => needed.forall(known.columns.contains)).getOrElse {
            // A narrow table is taken whole, since the next query will want its other columns.
            val words = table.output.filter(column => WordTypes.hold(column.dataType)).map(_.name)
            val names = needed ++ widest.fold(if (words.size <= Residents.NarrowColumns) words else Nil)(_.columns)
            val columns = table.output.filter(column => names.contains(column.name))
            new Resident(
              runtime,
              snapshot,
              columns.map(_.name),
              InputScans.rows(session, table, columns, None),
              InputScans.statedRows(table))
          }
          recent.filterInPlace(_ ne resident).append(resident)
          if (recent.size > Residents.MaxTables) retire(recent.removeHead())
          resident
        } finally opening.unlock()
      }
    case _ => None
  }

  /** Queries that still read it will find its splits gone, and scan them. */
  private def retire(resident: Resident): Unit = runtime.tellAll(ExecutorCommand.Evict(Seq(resident.scan.id)))
}

private object Residents {
  private val NarrowColumns = 8
  private val MaxTables = 32
}
