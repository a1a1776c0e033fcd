package hypercube.spark.batch

import scala.jdk.CollectionConverters._

import hypercube.core.layout.{LayoutSpec, TableSample}
import hypercube.core.tile.ColumnarRows
import hypercube.spark.codegen.{KeyWords, SessionSettings, WordTypes}
import hypercube.spark.driver.{HypercubeConf, InputScans}
import hypercube.spark.executor.MessageSerializer
import hypercube.spark.recognise.scans.{Hop, ScanGraph, TableHop}
import hypercube.spark.recognise.{TableKey, TableRead, TableSnapshot}
import org.apache.spark.TaskContext
import org.apache.spark.sql.catalyst.expressions.{BoundReference, Expression}
import org.apache.spark.sql.classic.SparkSession

/** Chooses a layout from what a batch joins on: which copies of which tables, with which columns, in how many shards. */
private object LayoutDesigner {

  /** A table with no more words than this is taken with all of them, since later queries will want the others. */
  private val NarrowColumns = 8

  /** A copy costs about as much as a dozen reductions, so beyond the first a key must be in this part of the joins. */
  private val WorthACopy = 0.005

  private val SampledSplits = 4

  /** A shard's bitmap then fits a core's cache. */
  private val LargestShardRows = 1500000L

  /** Fewer rows are not worth a thread of their own. */
  private val SmallestShardRows = 50000L

  /** A copy of so few rows costs nothing, whatever its key. */
  private val SmallTableRows = 10000

  /** Grouping in place saves about as much as a copy costs, so it takes a few such queries to pay for one. */
  private val GroupingsWorthACopy = 3

  def copies(session: SparkSession, queries: Seq[ScanGraph]): Seq[TableCopies] = {
    val joined = withManyValues(session, queries.flatMap(keysOf).filterNot(_.table.isComputed))
    val wanted = joined ++ groupKeys(session, queries, joined)
    val reads = queries.flatMap(_.atoms.map(_.read)).groupBy(_.table)
    val measures = queries.flatMap(measuresOf).groupMap(_._1)(_._2)
    wanted.groupBy(_.table).toSeq.sortBy { case (table, _) => (-table.rows, table.id) }.map { case (table, uses) =>
      val words = table.columns.indices.filter(column => WordTypes.hold(table.columns(column).dataType))
      val columns = reads(table).flatMap(neededColumns) ++ (if (words.size <= NarrowColumns) words else Nil)
      val keys = chosenKeys(uses, queries.size)
      // A key's rows all have the same value in each of its parts.
      val parts = keys.filter(_.columns.size > 1).flatMap(_.columns.map(_._1))
      val order = mostFrequent(measures.getOrElse(table, Nil).filterNot(parts.contains)).headOption.map(_._1)
      TableCopies(table, columns.distinct.sorted, keys, order)
    }
  }

  /** The copies of the rows that a query computes: one for each key by which they meet the layout's tables, or each other. */
  def temporaryCopies(query: ScanGraph, layout: LayoutDefinition): Seq[TableCopies] = {
    def tableOf(hop: TableHop) = query.atoms(hop.atom).read.table
    def laidOutKeys(hop: TableHop) = layout.indexOf(tableOf(hop)).toSeq.flatMap(layout.tables(_).copies.keys)
    val meetingLayout = for {
      hops <- meetingsOf(query)
      variables <- hops.flatMap(_.ends(laidOutKeys).keys).distinct
      hop <- hops.flatMap(_.tableHops) if tableOf(hop).isComputed
      columns = variables.flatMap(hop.variables.map(_.swap).get) if columns.size == variables.size
    } yield tableOf(hop) -> TableKey(columns)
    val meetingOthers = keysOf(query).filter(use => use.table.isComputed && use.meetsComputed)
    val measures = measuresOf(query).groupMap(_._1)(_._2)
    val keys = (meetingLayout ++ meetingOthers.map(use => use.table -> use.key)).groupMap(_._1)(_._2)
    query.atoms.map(_.read.table).distinct.filter(keys.contains).map { table =>
      val order = mostFrequent(measures.getOrElse(table, Nil)).headOption.map(_._1)
      TableCopies(table, table.columns.indices, mostFrequent(keys(table)).map(_._1).take(LayoutSpec.MOST_COPIES), order)
    }
  }

  /**
   * Reads the tables, by a Spark job. It leaves copies out until the rest fits, or says why nothing does.
   *
   * @param wanted the [[copies]] for these queries
   */
  def define(
      session: SparkSession,
      queries: Seq[ScanGraph],
      wanted: Seq[TableCopies],
      cluster: ClusterSize,
      conf: HypercubeConf): Either[String, LayoutDefinition] = {
    val sampled = wanted.map(sample(session, _))
    lazy val uses = queries.flatMap(keysOf).groupMapReduce(use => use.table -> use.key)(_ => 1)(_ + _)
    def spare(tables: Seq[LaidOutTable]) =
      cluster.layoutBytesUnder(conf).min(cluster.rebuildingBytes - tables.map(_.census.parcelBytes).sum).max(0)
    val tables =
      Iterator.iterate(sampled)(withoutLeastUsedCopy(_, uses)).find(all => all.map(_.bytes).sum <= spare(all)).get
    Either.cond(
      tables.nonEmpty, {
        val shards = conf.shards.getOrElse(tables.map(shardsFor(_, cluster)).max)
        val specs = java.util.List.copyOf(tables.map(_.copies.spec).asJava)
        val spec = new LayoutSpec(shards, specs, heavyKeys(tables, cluster, conf))
        val heapBytes = conf.layoutBytes.getOrElse(Long.MaxValue)
        LayoutDefinition(spec, tables, wanted, heapBytes, cluster.workingBytes, SessionSettings.of(session))
      },
      f"a layout of the batch's tables would take ${sampled.map(_.bytes).sum}%,d bytes, and ${spare(sampled)}%,d can be spared"
    )
  }

  private def sample(session: SparkSession, copies: TableCopies): LaidOutTable = {
    val scan = InputScans.rows(session, copies.table.relation.get, copies.columns.map(copies.table.columns), None)
    val sampled = (0 until SampledSplits).map(_ * scan.getNumPartitions / SampledSplits).toSet
    val survey = surveyor(copies.keys.map(_.word(copies.columnOf(_).get)), sampled)
    val splits =
      session.sparkContext.runJob(scan, survey).map(MessageSerializer.read[(Option[TableSample], TableCensus)])
    val sample = splits.flatMap(_._1).foldLeft(TableSample.none(copies.columns.size))(_.and(_))
    LaidOutTable(copies, scan, sample, splits.map(_._2).foldLeft(TableCensus.Empty)(_.and(_)))
  }

  /** It drops the one that frees most bytes for each query that joins on its key. */
  private def withoutLeastUsedCopy(tables: Seq[LaidOutTable], uses: Map[(TableSnapshot, TableKey), Int]) = {
    val loser = tables.maxBy { table =>
      val freed = table.bytes - table.withOneCopyLess.fold(0L)(_.bytes)
      freed.toDouble / uses.getOrElse(table.copies.table -> table.copies.keys.last, 1)
    }
    tables.flatMap(table => if (table eq loser) table.withOneCopyLess else Some(table))
  }

  private final case class KeyUse(table: TableSnapshot, key: TableKey, meetsComputed: Boolean)

  /** A key with few values, such as a currency, would crowd a few shards and thin nothing. */
  private def withManyValues(session: SparkSession, uses: Seq[KeyUse]): Seq[KeyUse] = {
    val even = uses.groupMap(_.table)(_.key).transform { (table, keys) =>
      if (table.rows <= SmallTableRows) keys.distinct else KeyStatistics.withManyValues(session, table, keys.distinct)
    }
    uses.filter(use => even(use.table).contains(use.key))
  }

  private def chosenKeys(uses: Seq[KeyUse], queries: Int): Seq[TableKey] = {
    val keys = uses.map(_.key)
    // Where one of its columns is a key already, a composite key needs no copy of its own.
    val ranked = mostFrequent(keys).filterNot { case (key, _) =>
      key.columns.size > 1 && key.columns.exists(column => keys.contains(TableKey(Seq(column))))
    }
    (ranked.take(1) ++ ranked.drop(1).filter(_._2 >= WorthACopy * queries)).map(_._1).take(LayoutSpec.MOST_COPIES)
  }

  /** Each table with each key that the query joins it on, once. The variables that the same hops share are one key. */
  private def keysOf(query: ScanGraph): Seq[KeyUse] = {
    def tableOf(hop: TableHop) = query.atoms(hop.atom).read.table
    meetingsOf(query).flatMap { hops =>
      val holders = for (hop <- hops; own <- hop.tableHops; variable <- own.variables.values) yield variable -> hop
      val shared = holders.distinct.groupMap(_._1)(_._2).toSeq.groupMap(_._2)(_._1).filter(_._1.size > 1)
      for {
        (sides, variables) <- shared.toSeq
        // A table's own order of columns is the same in every query, whichever order the conditions have.
        first = sides.flatMap(_.tableHops).maxBy(tableOf(_).rows).variables.map(_.swap)
        ordered = variables.sortBy(first.get(_).map(_._1))
        side <- sides
        hop <- side.tableHops
        columns = ordered.flatMap(hop.variables.map(_.swap).get) if columns.size == ordered.size
        partners = sides.filter(_ ne side).flatMap(_.tableHops).map(tableOf)
      } yield KeyUse(tableOf(hop), TableKey(columns), partners.exists(_.isComputed))
    }.distinct
  }

  private def meetingsOf(query: ScanGraph): Seq[Seq[Hop]] =
    query.joins ++ query.lookups.map(lookup => lookup.sources ++ lookup.targets)

  /**
   * The keys of the groupings that no join's key serves, once for each query. A key with few values would crowd a few
   * shards, and its groups are cheaply merged by Spark.
   */
  private def groupKeys(session: SparkSession, queries: Seq[ScanGraph], joined: Seq[KeyUse]): Seq[KeyUse] = {
    val offered = joined.distinct.groupMap(_.table)(_.key)
    val uses = queries.flatMap(
      _.atoms
        .flatMap { atom =>
          val unserved = atom.groupings
            .filterNot(_ => atom.read.table.isComputed)
            .filter(_.best(offered.getOrElse(atom.read.table, Nil)).isEmpty)
          unserved.map(groupings => KeyUse(atom.read.table, groupings.common, meetsComputed = false))
        }
        .distinct)
    val worthIt = mostFrequent(uses).collect {
      case (use, count)
          if count >= GroupingsWorthACopy && KeyStatistics.withManyValues(session, use.table, Seq(use.key)).nonEmpty =>
        use
    }
    uses.filter(worthIt.contains)
  }

  /**
   * The columns that a bound compares with another row's. A time counts twice, since a row's other times mostly lie near
   * it, and then profit from its order too.
   */
  private def measuresOf(query: ScanGraph): Seq[(TableSnapshot, Int)] = query.bounds
    .flatMap(bound => Seq(bound.lowAtom -> bound.low, bound.highAtom -> bound.high))
    .flatMap {
      case (atom, BoundReference(column, dataType, _)) if WordTypes.areExact(dataType) =>
        Seq.fill(if (WordTypes.areTimes(dataType)) 2 else 1)(query.atoms(atom).read.table -> column)
      case _ => Nil
    }

  private def neededColumns(read: TableRead): Seq[Int] =
    read.columns ++ read.ranges.map(_.column) ++ read.predicates.flatMap(TableRead.columnsOf)

  private def mostFrequent[T](items: Seq[T]): Seq[(T, Int)] =
    items.groupMapReduce(identity)(_ => 1)(_ + _).toSeq.sortBy { case (item, count) => (-count, item.toString) }

  /** @param sampled the splits whose first chunks are the sample */
  private def surveyor(keys: Seq[Expression], sampled: Set[Int]): (TaskContext, Iterator[ColumnarRows]) => Array[Byte] =
    (task, split) => {
      val chunks = split.buffered
      val sample = chunks.headOption.filter(_ => sampled(task.partitionId())).map { rows =>
        TableSample.of(rows, keys.map(KeyWords.of(_, rows)).asJava)
      }
      // Spark may send results by Kryo, which cannot write a record.
      MessageSerializer.write((sample, TableCensus.ofSplit(chunks, keys)))
    }

  /** Every executor gets as many, unless the table is so small that some had better get none. */
  private def shardsFor(table: LaidOutTable, cluster: ClusterSize): Int = {
    def holding(rows: Long) = (table.rows + rows - 1) / rows
    val wanted = holding(SmallestShardRows).min(cluster.cores).max(holding(shardRows(table, cluster))).max(1).toInt
    if (wanted <= cluster.executors) wanted
    else (wanted + cluster.executors - 1) / cluster.executors * cluster.executors
  }

  private def shardRows(table: LaidOutTable, cluster: ClusterSize): Long =
    (cluster.shardBytes / table.census.rowBytes).toLong.min(LargestShardRows).max(1)

  /** Those that would unbalance the executors, or make a shard too large to build. */
  private def heavyKeys(tables: Seq[LaidOutTable], cluster: ClusterSize, conf: HypercubeConf): Array[Long] = {
    val largest = tables.map(_.rows).max
    val weighed = for {
      table <- tables
      ((copy, key), bytes) <- table.census.keyBytes.toSeq if copy < table.copies.keys.size
      rows = bytes / table.census.rowBytes
      limit = (largest / 4 / cluster.executors).min(4 * shardRows(table, cluster)).max(SmallestShardRows)
      if bytes > cluster.shardBytes || rows > (if (conf.features.eager) (table.rows / 8).max(2) else limit)
    } yield key -> bytes
    weighed
      .sortBy { case (key, bytes) => (-bytes, key) }
      .map(_._1)
      .distinct
      .take(LayoutSpec.MOST_HEAVY_KEYS)
      .sorted
      .toArray
  }
}
