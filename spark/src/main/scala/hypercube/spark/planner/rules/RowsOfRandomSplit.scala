package hypercube.spark.planner.rules

import hypercube.spark.exec.SameChoiceRdd
import hypercube.spark.runtime.{DriverRuntime, UnorderedRdd}
import scala.collection.mutable

import org.apache.spark.TaskContext
import org.apache.spark.rdd.RDD
import org.apache.spark.scheduler.hypercube.SparkJob
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{
  Ascending,
  Attribute,
  Expression,
  RowOrdering,
  SortOrder,
  UnsafeProjection
}
import org.apache.spark.sql.execution.{LocalTableScanExec, SortExec}
import org.apache.spark.sql.hypercube.{Lineage, StoredMapInputRdd, StoredPartitions}

/**
 * An RDD's `randomSplit` draws by a row's position, anew for each part, and a block gives a partition's rows in another
 * order each time. No plan shows that its RDD will be split, so the job tells its tasks, which then sort the block's rows.
 * So does a job that fills a cache of the RDD, since a later split may meet some of its partitions and compute others again.
 */
private[spark] object RowsOfRandomSplit {
  private val SplitRdds: String = "spark.hypercube.job.splitRdds"
  private val AllRdds: String = "*"

  private val checkpointsOfOurs: mutable.Map[RDD[_], Unit] = mutable.WeakHashMap.empty

  /** A part has read these before they were written. Another job computes them again for that, and must sort alike. */
  private val splitCheckpoints: mutable.Map[RDD[_], Unit] = mutable.WeakHashMap.empty

  def tellTasksOf(job: SparkJob): Unit = {
    val splits = job.splitsAtRandom
    val checkpoints = job.checkpoints
    val splitEarlier = synchronized {
      if (splits) checkpoints.foreach(splitCheckpoints(_) = ())
      checkpoints.filter(splitCheckpoints.contains)
    }
    val split = if (splits) job.rdds else Lineage.of(job.keptQueries ++ splitEarlier: _*)
    if (split.nonEmpty) job.properties.setProperty(SplitRdds, split.map(_.id).mkString(","))
    if (splits || job.takesAPart)
      job.rdds.collect { case stored: StoredMapInputRdd => stored }.foreach(_.notePartialReading(job))
  }

  private def isSplit(rddId: Int)(task: TaskContext): Boolean =
    Option(task.getLocalProperty(SplitRdds)).exists(ids => ids == AllRdds || ids.split(',').contains(rddId.toString))

  /** For a task that stores rows which a later job may split. */
  def asIfSplit[T](task: TaskContext)(work: => T): T = StoredPartitions.withProperty(task, SplitRdds, AllRdds)(work)

  /** A checkpoint forgets where its rows came from once a job has filled it. */
  def noteCheckpointsOf(job: SparkJob): Unit =
    for (rows <- job.checkpoints if comeFromOurOperators(rows)) synchronized(checkpointsOfOurs(rows) = ())

  /** It may be a lazy one, which no job has filled yet. */
  def comeFromOurCheckpoint(rows: RDD[_]): Boolean = Lineage.of(rows).exists { step =>
    isFilledByOurs(step) || Lineage.awaitsCheckpoint(step) && comeFromOurOperators(step)
  }

  def comeFromOurOperators(rows: RDD[_]): Boolean =
    Lineage.of(rows).exists(step => step.isInstanceOf[UnorderedRdd[_]] || isFilledByOurs(step))

  private def isFilledByOurs(rows: RDD[_]): Boolean = synchronized(checkpointsOfOurs.contains(rows))

  /** @param order goes before the columns, which only break its ties */
  def sortedIfSplit(rows: RDD[InternalRow], columns: Seq[Attribute], order: Seq[SortOrder] = Nil): RDD[InternalRow] = {
    val id = rows.id
    rows.mapPartitions(part =>
      if (columns.nonEmpty && isSplit(id)(TaskContext.get())) sorted(part, columns, order) else part)
  }

  /** Fails a job that splits other rows than the first such job did. */
  def sameIfSplit(rows: RDD[InternalRow], columns: Seq[Attribute], inOrder: Boolean): RDD[InternalRow] = {
    val id = rows.id
    new SameChoiceRdd(rows, columns, isSplit(id), inOrder, DriverRuntime.of(rows.context))
  }

  /** Keys by which only the same values tie, whatever their types. */
  def keysOf(columns: Seq[Attribute]): Seq[Expression] = comparable(columns) :+ RowBytes(columns)

  def comparable(columns: Seq[Attribute]): Seq[Attribute] =
    columns.filter(column => RowOrdering.isOrderable(column.dataType))

  private def sorted(
      rows: Iterator[InternalRow],
      columns: Seq[Attribute],
      order: Seq[SortOrder]): Iterator[InternalRow] = {
    val keys = order ++ keysOf(columns).map(SortOrder(_, Ascending))
    val sort = SortExec(keys, global = false, LocalTableScanExec(columns, Nil, None))
    val asBytes = UnsafeProjection.create(columns, columns)
    sort.createSorter().sort(rows.map(asBytes(_)))
  }
}
