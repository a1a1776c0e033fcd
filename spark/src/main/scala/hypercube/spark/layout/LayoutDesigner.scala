package hypercube.spark.layout

import scala.collection.immutable.BitSet
import scala.jdk.CollectionConverters._

import hypercube.core.layout.LayoutSpec
import hypercube.spark.logical.{RowOrigins, TableKey, TableRead, TableSnapshot}
import hypercube.spark.logical.scans.{Hop, ScanGraph, TableHop}
import hypercube.spark.runtime.{ClusterModel, HypercubeConf}
import hypercube.spark.runtime.codegen.{SessionSettings, WordTypes}
import org.apache.spark.sql.catalyst.expressions.BoundReference
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.types.StringType

/** Chooses a layout from what a batch joins on: which copies of which tables, with which columns, in how many shards. */
private[spark] object LayoutDesigner {

  /** A table with no more words than this is taken with all of them, since later queries will want the others. */
  private val NarrowColumns = 8

  /** A copy costs about as much as a dozen reductions, so beyond the first a key must be in this part of the joins. */
  private val WorthACopy = 0.005

  /** A composite key gets a copy of its own if it has more than so many uses for each use of a part of it. */
  private val UsesBesideAPart = 4

  /** A shard's bitmap then fits a core's cache. */
  private val LargestShardRows = 1500000L

  /** Tables and keys may grow so far beyond their limits before all tables are laid out in other shards. */
  private val MostGrowth = 1.25

  /** Fewer rows are not worth a thread of their own. */
  private val SmallestShardRows = 50000L

  /** A copy of so few rows costs nothing, whatever its key. */
  private val SmallTableRows = 10000

  /** Grouping in place saves about as much as a copy costs, so it takes a few such queries to pay for one. */
  private val GroupingsWorthACopy = 3

  /** Building a copy costs about as much as so many scans of a table's files. */
  private val ReadersWorthACopy = 4

  def copies(session: SparkSession, queries: Seq[ScanGraph]): Seq[TableCopies] = {
    val written = withManyValues(session, queries.flatMap(keysOf).filterNot(_.table.isComputed))
    val servingPart = partsThatServe(written)
    val joined = withManyValues(session, queries.flatMap(keysOf(_, servingPart)).filterNot(_.table.isComputed))
    val keyed = joined ++ groupKeys(session, queries, joined)
    val wanted = keyed ++ anyKeys(session, queries, keyed.map(_.table).toSet)
    val reads = queries.flatMap(_.atoms.map(_.read)).groupBy(_.table)
    val (scanning, others) = queries.partition(_.onlyScans)
    val (scanned, needed) = (readersOfColumns(scanning), readersOfColumns(others))
    val measures = queries.flatMap(measuresOf).groupMap(_._1)(_._2)
    wanted.groupBy(_.table).toSeq.sortBy { case (table, _) => (-table.rows, table.id) }.map { case (table, uses) =>
      val words = table.columns.zipWithIndex.collect {
        case (column, ordinal) if WordTypes.hold(column.dataType) && !RowOrigins.isColumn(column) => ordinal
      }
      val keys = chosenKeys(uses, queries.size)
      // A column that a few plain scans read is not worth its room in every copy.
      val read = reads(table).flatMap(neededColumns).filter { column =>
        table.rows <= SmallTableRows || needed(table -> column) > 0 || scanned(table -> column) >= ReadersWorthACopy
      }
      // Once a row has come late, `since` can tell new rows only by their versions. Those take a few bits each.
      val origins = table.columns.indices.filter { ordinal =>
        RowOrigins.isColumn(table.columns(ordinal)) && table.relation.flatMap(RowOrigins.newestIn).isDefined
      }
      val columns =
        read ++ keys.flatMap(_.columns.map(_._1)) ++ (if (words.size <= NarrowColumns) words else Nil) ++ origins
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
    def keysBy(variables: Seq[Int])(hop: TableHop) =
      if (!tableOf(hop).isComputed) laidOutKeys(hop)
      else Seq(variables.flatMap(hop.variables.map(_.swap).get)).filter(_.size == variables.size).map(TableKey)
    // A union meets others only by a key that all its branches have. As a lookup's target, each branch counts by itself.
    val sides = query.joins ++ query.lookups.map(lookup => lookup.sources ++ lookup.targets.flatMap(_.tableHops))
    val meetingLayout = for {
      (hops, meeting) <- meetingsOf(query).zip(sides)
      variables <- hops.flatMap(_.ends(laidOutKeys).keys).distinct
      side <- meeting if side.ends(keysBy(variables)).contains(variables)
      hop <- side.tableHops if tableOf(hop).isComputed
      key <- keysBy(variables)(hop)
    } yield tableOf(hop) -> key
    val meetingOthers = keysOf(query).filter(use => use.table.isComputed && use.meetsComputed)
    val measures = measuresOf(query).groupMap(_._1)(_._2)
    val keys = (meetingLayout ++ meetingOthers.map(use => use.table -> use.key)).groupMap(_._1)(_._2)
    query.atoms.map(_.read.table).distinct.filter(keys.contains).map { table =>
      val order = mostFrequent(measures.getOrElse(table, Nil)).headOption.map(_._1)
      TableCopies(table, table.columns.indices, mostFrequent(keys(table)).map(_._1).take(LayoutSpec.MOST_COPIES), order)
    }
  }

  def demandOf(queries: Seq[ScanGraph]): LayoutDemand = {
    val stored = queries.flatMap(keysOf).filterNot(_.table.isComputed)
    val reads = queries.flatMap(
      _.atoms.map(_.read).filterNot(_.table.isComputed).groupMapReduce(_.table)(neededColumns(_).to(BitSet))(_ | _))
    LayoutDemand(
      stored.groupMapReduce(use => use.table -> use.key)(_ => 1)(_ + _),
      reads.groupMap(_._1)(_._2).toSeq.groupMapReduce(_._1.shape)(_._2)(_ ++ _))
  }

  /**
   * Reads the tables, by a Spark job. It leaves columns and copies out until the rest fits, or says why nothing does.
   *
   * @param earlier a layout whose tables are taken or merged if they serve, and whose shards are kept if they still suit
   */
  def define(
      session: SparkSession,
      demand: LayoutDemand,
      wanted: Seq[TableCopies],
      room: LayoutRoom,
      conf: HypercubeConf,
      earlier: Option[EarlierLayout]): Either[String, LayoutDefinition] = {
    val cluster = room.cluster
    def surveyed(wishes: Seq[TableCopies])(serves: (TableCopies, TableCopies) => Boolean) = {
      val known = wishes.map(wish => earlier.flatMap(_.tableFor(wish)).filter(own => serves(own.copies, wish)))
      val unknown = wishes.zip(known).collect { case (wish, None) =>
        earlier.flatMap(_.changeTo(wish)).filter(own => serves(own.copies, wish)).toRight(wish)
      }
      val others = TableSurvey.of(session, unknown, cluster).iterator
      known.map(_.getOrElse(others.next()))
    }
    // A table that was trimmed gets another chance, and is taken over only if it is trimmed alike.
    val whole = surveyed(wanted)(_.serves(_))
    val fitting =
      if (room.holds(LayoutSize.of(whole))) whole.map(_.copies)
      else
        new LayoutTrimmer(whole, demand, room).result(
          wanted.flatMap(wish => earlier.flatMap(_.tableFor(wish))).map(_.copies))
    val trimmed = surveyed(fitting.diff(whole.map(_.copies)))(_ == _)
    val tables = fitting.flatMap(copies => (whole ++ trimmed).find(_.copies == copies))
    Either.cond(
      tables.nonEmpty, {
        val planned = ClusterModel.planned(session).holding(tables.map(_.rows).max)
        val shards = conf.shards.getOrElse(tables.map(shardsFor(_, cluster, planned.executorLoad)).max)
        val specs = java.util.List.copyOf(tables.map(_.spec).asJava)
        def best(slack: Double) = new LayoutSpec(shards, specs, heavyKeys(tables, cluster, planned, conf, slack))
        val isContinued =
          tables.exists(own => own.merge.isDefined || earlier.flatMap(_.tableFor(own.copies)).exists(_ eq own))
        val kept = earlier.filter { own =>
          isContinued && conf.shards.forall(_ == own.spec.shards) && suits(own.spec, best(MostGrowth))
        }
        val spec = kept.fold(best(1))(_.spec.withTables(specs))
        val publicKeys = heavyKeys(tables.filter(_.isPublic), cluster, planned, conf, 1)
        val heapBytes = conf.layoutBytes.getOrElse(Long.MaxValue)
        LayoutDefinition(
          spec,
          tables,
          wanted,
          whole,
          demand,
          room,
          heapBytes,
          cluster.workingBytes,
          SessionSettings.of(session),
          conf.magnify,
          kept.fold(!spec.heavyKeys.forall(publicKeys.contains))(_.hasPrivateKeys),
          SpareShards.fit(session.sparkContext, tables, room)
        )
      },
      LayoutShortfall.ofAll(LayoutSize.of(whole), room)
    )
  }

  /** Whether an earlier layout's shards are near enough to the best, and spread every key that is now heavy. */
  private def suits(earlier: LayoutSpec, best: LayoutSpec): Boolean =
    best.shards <= MostGrowth * earlier.shards && earlier.shards <= 2 * best.shards &&
      best.heavyKeys.forall(earlier.heavyIndex(_) >= 0)

  private final case class KeyUse(table: TableSnapshot, key: TableKey, meetsComputed: Boolean)

  /** A key with few values, such as a currency, would crowd a few shards and thin nothing. */
  private def withManyValues(session: SparkSession, uses: Seq[KeyUse]): Seq[KeyUse] = {
    val large = uses.filter(_.table.rows > SmallTableRows)
    val even = KeyStatistics.withManyValues(session, large.map(use => use.table -> use.key))
    uses.filter(use => use.table.rows <= SmallTableRows || even(use.table -> use.key))
  }

  private def chosenKeys(uses: Seq[KeyUse], queries: Int): Seq[TableKey] = {
    val ranked = mostFrequent(uses.map(_.key))
    (ranked.take(1) ++ ranked.drop(1).filter(_._2 >= WorthACopy * queries)).map(_._1).take(LayoutSpec.MOST_COPIES)
  }

  /**
   * For each of these keys, the one whose copy is to serve it. A composite key needs no copy of its own where a part of it
   * is often a key by itself, since the shards test the other columns. Its uses then count for that part.
   */
  private def partsThatServe(uses: Seq[KeyUse]): (TableSnapshot, TableKey) => TableKey = {
    val ranked = uses.groupMap(_.table)(_.key).transform((_, keys) => mostFrequent(keys))
    def serving(table: TableSnapshot, key: TableKey): TableKey = {
      val counts = ranked.getOrElse(table, Nil)
      val own = counts.toMap.getOrElse(key, 0)
      counts
        .collectFirst {
          case (part, count)
              if part != key && key.columns.filter(part.columns.contains) == part.columns &&
                UsesBesideAPart * count >= own =>
            serving(table, part)
        }
        .getOrElse(key)
    }
    serving
  }

  private def keysOf(query: ScanGraph): Seq[KeyUse] = keysOf(query, (_, key) => key)

  /**
   * Each table with each key that the query joins it on, once. The variables that the same hops share are one key.
   *
   * @param servingPart narrows the key of the largest table that meets there. The others follow, or they could not meet it
   */
  private def keysOf(query: ScanGraph, servingPart: (TableSnapshot, TableKey) => TableKey): Seq[KeyUse] = {
    def tableOf(hop: TableHop) = query.atoms(hop.atom).read.table
    meetingsOf(query).flatMap { hops =>
      val holders = for (hop <- hops; own <- hop.tableHops; variable <- own.variables.values) yield variable -> hop
      val shared = holders.distinct.groupMap(_._1)(_._2).toSeq.groupMap(_._2)(_._1).filter(_._1.size > 1)
      for {
        (sides, variables) <- shared.toSeq
        // A table's own order of columns is the same in every query, whichever order the conditions have.
        largest = sides.flatMap(_.tableHops).maxBy(tableOf(_).rows)
        first = largest.variables.map(_.swap)
        whole = variables.sortBy(first.get(_).map(_._1))
        part = servingPart(tableOf(largest), TableKey(whole.flatMap(first.get)))
        ordered = whole.filter(first.get(_).forall(part.columns.contains))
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
    val written = queries.flatMap(
      _.atoms
        .flatMap { atom =>
          val unserved = atom.groupings
            .filterNot(_ => atom.read.table.isComputed)
            .filter(_.best(offered.getOrElse(atom.read.table, Nil)).isEmpty)
          unserved.map(groupings => KeyUse(atom.read.table, groupings.common, meetsComputed = false))
        }
        .distinct)
    val servingPart = partsThatServe(written)
    val uses = written.map(use => use.copy(key = servingPart(use.table, use.key)))
    val frequent = mostFrequent(uses).collect {
      case (use, count) if count >= GroupingsWorthACopy => use.table -> use.key
    }
    val worthIt = KeyStatistics.withManyValues(session, frequent)
    uses.filter(use => worthIt(use.table -> use.key))
  }

  /**
   * A key for each table that has none yet, and that is often read or is small. Any column will do that spreads its rows.
   * A small table is worth laying out only beside others.
   */
  private def anyKeys(session: SparkSession, queries: Seq[ScanGraph], keyed: Set[TableSnapshot]): Seq[KeyUse] = {
    val reads = queries.flatMap(_.atoms.map(_.read).distinctBy(_.table)).groupBy(_.table)
    // Stages that are joined to each other can be laid out only if there is a layout.
    val isNeededForStages =
      keyed.isEmpty && queries.flatMap(keysOf).exists(use => use.table.isComputed && use.meetsComputed)
    for {
      (table, own) <- reads.toSeq if !keyed(table) && !table.isComputed
      isSmall = table.rows <= SmallTableRows
      if (if (isSmall) keyed.nonEmpty else own.size >= ReadersWorthACopy || isNeededForStages)
      columns = mostFrequent(own.flatMap(neededColumns)).map { case (at, _) => at -> table.columns(at).dataType }
      keys = columns
        .filter(column => WordTypes.areExact(column._2) || column._2 == StringType)
        .map(Seq(_))
        .map(TableKey)
      even = KeyStatistics.withManyValues(session, keys.filterNot(_ => isSmall).map(table -> _))
      key <- keys.find(key => isSmall || even(table -> key))
    } yield KeyUse(table, key, meetsComputed = false)
  }

  private def readersOfColumns(queries: Seq[ScanGraph]): Map[(TableSnapshot, Int), Int] = queries
    .flatMap(_.atoms.flatMap(atom => neededColumns(atom.read).map(atom.read.table -> _)).distinct)
    .groupMapReduce(identity)(_ => 1)(_ + _)
    .withDefaultValue(0)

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

  /** Every executor gets as many, unless the table is so small that some had better get none. */
  private def shardsFor(table: LaidOutTable, cluster: ClusterSize, executorLoad: Double): Int = {
    def holding(rows: Long) = ((table.rows * executorLoad).toLong + rows - 1) / rows
    val wanted = holding(SmallestShardRows).min(cluster.cores).max(holding(shardRows(table, cluster))).max(1).toInt
    if (wanted <= cluster.executors) wanted
    else (wanted + cluster.executors - 1) / cluster.executors * cluster.executors
  }

  private def shardRows(table: LaidOutTable, cluster: ClusterSize): Long =
    (cluster.shardBytes / table.census.rowBytes).toLong.min(LargestShardRows).max(1)

  /** Those that would unbalance the executors, or make a shard too large to build, even if they were so many times smaller. */
  private def heavyKeys(
      tables: Seq[LaidOutTable],
      cluster: ClusterSize,
      planned: ClusterModel,
      conf: HypercubeConf,
      slack: Double): Array[Long] = {
    val executorRows = (tables.map(_.rows).maxOption.getOrElse(0L) * planned.executorLoad).toLong / cluster.executors
    val weighed = for {
      table <- tables
      ((copy, key), bytes) <- table.census.keyBytes.toSeq if copy < table.copies.keys.size
      rows = bytes / slack / table.census.rowBytes
      limit = conf.magnify.rowLimit((executorRows / 4).min(4 * shardRows(table, cluster)).max(SmallestShardRows))
      if bytes / slack > cluster.shardBytes || rows > (if (conf.features.eager) (table.rows / 8).max(2) else limit)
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
