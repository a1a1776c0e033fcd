package hypercube.spark.batch

import scala.jdk.CollectionConverters._

import hypercube.core.layout.{LayoutSpec, TableSample}
import hypercube.core.tile.ColumnarRows
import hypercube.spark.codegen.{KeyWords, SessionSettings, WordTypes}
import hypercube.spark.driver.{HypercubeConf, InputScans}
import hypercube.spark.recognise.{TableKey, TableRead, TableSnapshot}
import org.apache.spark.TaskContext
import org.apache.spark.sql.catalyst.expressions.Expression
import org.apache.spark.sql.classic.SparkSession

/** Chooses a layout from what a batch joins on: which copies of which tables, with which columns, in how many shards. */
private object LayoutDesigner {

  /** A table with no more words than this is taken with all of them, since later queries will want the others. */
  private val NarrowColumns = 8

  /** A copy costs about as much as a dozen reductions, so beyond the first a key must be in this part of the joins. */
  private val WorthACopy = 0.01

  private val SampledSplits = 4

  /** A shard's bitmap then fits a core's cache. */
  private val LargestShardRows = 1500000L

  /** Fewer rows are not worth a thread of their own. */
  private val SmallestShardRows = 50000L

  /** What sorting takes for a row, beside the row itself. */
  private val SortBytes = 48

  def copies(joins: Seq[ExpectedJoin]): Seq[TableCopies] = {
    val simple = joins.flatMap(keysOf(_, _.size == 1))
    // Where one of its columns is a key already, a composite key needs no copy of its own.
    val composite = joins.flatMap(keysOf(_, _.size > 1)).filterNot { case (table, key) =>
      key.columns.exists(column => simple.contains(table -> TableKey(Seq(column))))
    }
    val reads = joins.flatMap(join => join.reads.values ++ join.lookups.map(_.read)).groupBy(_.table)
    val measures = joins.flatMap(measuresOf).groupMap(_._1)(_._2)
    (simple ++ composite).groupMap(_._1)(_._2).toSeq.sortBy { case (table, _) => (-table.rows, table.id) }.map {
      case (table, uses) =>
        val ranked = mostFrequent(uses)
        val keys = (ranked.take(1) ++ ranked.drop(1).filter(_._2 >= WorthACopy * joins.size)).map(_._1)
        val words = table.columns.indices.filter(column => WordTypes.hold(table.columns(column).dataType))
        val columns = reads(table).flatMap(neededColumns) ++ (if (words.size <= NarrowColumns) words else Nil)
        val order = mostFrequent(measures.getOrElse(table, Nil)).headOption.map(_._1)
        TableCopies(table, columns.distinct.sorted, keys.take(LayoutSpec.MOST_COPIES), order)
    }
  }

  /** Samples the tables, by a Spark job. */
  def define(
      session: SparkSession,
      copies: Seq[TableCopies],
      cluster: ClusterSize,
      conf: HypercubeConf): LayoutDefinition = {
    val tables = copies.map { own =>
      val scan = InputScans.rows(session, own.table.relation, own.columns.map(own.table.columns), None)
      val splits = (0 until SampledSplits).map(_ * scan.getNumPartitions / SampledSplits).distinct
      val samples = session.sparkContext.runJob(
        scan,
        sampler(own.keys.map(_.word(own.columnOf(_).get))),
        splits.filter(_ < scan.getNumPartitions))
      val none = new TableSample(0, 0, new Array(own.columns.size), java.util.Map.of())
      LaidOutTable(own, scan, samples.flatten.foldLeft(none)(_.and(_)))
    }
    val shards = conf.shards.getOrElse(tables.map(shardsFor(_, cluster)).max)
    val specs = copies.map(_.spec)
    val spec = new LayoutSpec(shards, java.util.List.copyOf(specs.asJava), heavyKeys(tables, cluster, conf))
    LayoutDefinition(
      spec,
      tables,
      conf.layoutBytes.getOrElse(Long.MaxValue),
      cluster.workingBytes,
      SessionSettings.of(session))
  }

  /** Each table with each key that the join's variables and lookups have there, once. */
  private def keysOf(join: ExpectedJoin, byParts: Seq[_] => Boolean): Seq[(TableSnapshot, TableKey)] = {
    def tableOf(atom: Int) = join.reads(atom).table
    // Where a part of a composite key is computed, the plain parts are still links.
    val variables = join.variables.flatMap { parts =>
      if (ReductionPlanner.wholeKeys(parts).size > 1) Seq(parts) else parts.map(Seq(_))
    }
    val ofVariables = variables.filter(byParts).map(ReductionPlanner.wholeKeys).filter(_.size > 1).flatMap {
      _.toSeq.map { case (atom, key) => tableOf(atom) -> key }
    }
    val ofLookups = join.lookups.filter(lookup => byParts(lookup.keys)).flatMap { lookup =>
      val (own, other) = ReductionPlanner.wholeKeys(lookup)
      Seq(tableOf(lookup.atom) -> own, lookup.read.table -> other)
    }
    (ofVariables ++ ofLookups).distinct
  }

  /** The columns that a bound compares with the same column of another row. */
  private def measuresOf(join: ExpectedJoin): Seq[(TableSnapshot, Int)] = join.bounds
    .flatMap(bound => Seq(bound.low, bound.high))
    .filter(measure => measure.column >= 0 && !measure.floating)
    .map(measure => join.reads(measure.atom).table -> measure.column)

  private def neededColumns(read: TableRead): Seq[Int] =
    read.columns ++ read.ranges.map(_.column) ++ read.predicates.flatMap(TableRead.columnsOf)

  private def mostFrequent[T](items: Seq[T]): Seq[(T, Int)] =
    items.groupMapReduce(identity)(_ => 1)(_ + _).toSeq.sortBy { case (item, count) => (-count, item.toString) }

  private def sampler(keys: Seq[Expression]): (TaskContext, Iterator[ColumnarRows]) => Option[TableSample] =
    (_, chunks) => chunks.nextOption().map(rows => TableSample.of(rows, keys.map(KeyWords.of(_, rows)).asJava))

  /** Every executor gets as many, unless the table is so small that some had better get none. */
  private def shardsFor(table: LaidOutTable, cluster: ClusterSize): Int = {
    def holding(rows: Long) = (table.rows + rows - 1) / rows
    val wanted = holding(SmallestShardRows).min(cluster.cores).max(holding(shardRows(table, cluster))).max(1).toInt
    if (wanted <= cluster.executors) wanted
    else (wanted + cluster.executors - 1) / cluster.executors * cluster.executors
  }

  /** Every core builds a shard at once, and together they may use a quarter of the memory. */
  private def shardRows(table: LaidOutTable, cluster: ClusterSize): Long = {
    val rowBytes = SortBytes + table.sample.unpackedRowBytes(table.copies.columns.indices.toArray)
    ((cluster.bytesPerCore / 4).min(1L << 29) / rowBytes).toLong.min(LargestShardRows).max(1)
  }

  /** Those that would unbalance the executors, or make a shard too large to build. */
  private def heavyKeys(tables: Seq[LaidOutTable], cluster: ClusterSize, conf: HypercubeConf): Array[Long] = {
    val largest = tables.map(_.rows).max
    val weighed = for {
      table <- tables
      (key, count) <- table.sample.frequentKeys.asScala
      rows = table.rows * count.toDouble / table.sample.rows
      limit = (largest / 4 / cluster.executors).min(4 * shardRows(table, cluster)).max(SmallestShardRows)
      if rows > (if (conf.features.eager) table.rows / 8 else limit)
    } yield key.longValue -> rows
    weighed
      .sortBy { case (key, rows) => (-rows, key) }
      .map(_._1)
      .distinct
      .take(LayoutSpec.MOST_HEAVY_KEYS)
      .sorted
      .toArray
  }
}
