package hypercube.spark.layout

import scala.jdk.CollectionConverters._

import hypercube.core.layout.{LayoutSpec, TableSample}
import hypercube.core.report.LayoutEstimate
import hypercube.core.tile.{ColumnarRows, TileBlock, TileBlockReader, TileBlockWriter}
import hypercube.spark.logical.{TableKey, TableRead, TableSnapshot}
import hypercube.spark.runtime.{ClusterModel, Magnification}
import hypercube.spark.runtime.codegen.SessionSettings
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.expressions.Expression
import org.apache.spark.sql.classic.SparkSession

/**
 * What a batch wants of one table in a layout.
 *
 * @param columns the table's columns that the copies have, in order
 * @param keys one for each copy
 * @param orderColumn the table's column by which each key's rows are sorted
 */
private[layout] final case class TableCopies(
    table: TableSnapshot,
    columns: Seq[Int],
    keys: Seq[TableKey],
    orderColumn: Option[Int]) {

  /** The layout's number for one of the table's columns. */
  def columnOf(ordinal: Int): Option[Int] = Some(columns.indexOf(ordinal)).filter(_ >= 0)

  def spec: LayoutSpec.Table =
    new LayoutSpec.Table(columns.size, keys.size, orderColumn.flatMap(columnOf).getOrElse(-1))

  /** By copy, its key's word over the layout's columns. */
  def keyWords: Seq[Expression] = keys.map(_.word(columnOf(_).get))

  def copyBy(key: TableKey): Option[Int] = Some(keys.indexOf(key)).filter(_ >= 0)

  def serves(read: TableRead): Boolean =
    (read.columns ++ read.ranges.map(_.column) ++ read.predicates.flatMap(TableRead.columnsOf)).forall(columns.contains)

  /** With only its first copies, and these columns. */
  def narrowedTo(copies: Int, kept: Int => Boolean): TableCopies =
    TableCopies(table, columns.filter(kept), keys.take(copies), orderColumn.filter(kept))

  def serves(wanted: TableCopies): Boolean =
    table == wanted.table && wanted.columns.forall(columns.contains) && wanted.keys.forall(keys.contains)
}

/**
 * A table of a layout, with the scan that gives its rows in the same splits every time.
 *
 * @param files if it has them, the scan's last two columns say where each row lies in them
 * @param merge makes its shards from those of an earlier version, while a layout has that
 * @param unsurveyedRows how many have been added or removed since the sample was taken
 */
private[layout] final case class LaidOutTable(
    copies: TableCopies,
    scan: RDD[ColumnarRows],
    sample: TableSample,
    census: TableCensus,
    files: Option[TableFiles] = None,
    merge: Option[TableMerge] = None,
    unsurveyedRows: Long = 0) {
  def rows: Long = copies.table.rows

  def isPublic: Boolean = files.exists(_.isPublic)

  lazy val outline: Option[TableOutline] = TableOutline.of(this)

  /** Whether its [[merge]] is for that table's shards. */
  def beginsFrom(earlier: TableOutline): Boolean =
    merge.exists(own => own.earlier == earlier.id && own.copies == copies.keys.size)

  def spec: LayoutSpec.Table = {
    val own = copies.spec
    new LayoutSpec.Table(own.columns, own.copies, own.orderColumn, files.map(_.seeds).orNull)
  }

  /** The rows that are moved to build its copies. */
  def movedRows: Long = rows * copies.keys.size

  /** By copy. */
  lazy val copyBytes: Seq[Long] = copies.keys.zipWithIndex.map { case (key, copy) =>
    sample.packedBytes(rows, copy, key.columns.flatMap(column => copies.columnOf(column._1)).toArray) +
      files.filter(_ => copy == 0).fold(0L)(_.numberBytes(rows))
  }

  def bytes: Long = copyBytes.sum

  /** Brings its rows to the driver, by a Spark job. */
  def collect(): ColumnarRows = {
    val columns = copies.columns.indices.toArray
    val blocks = scan.filter(_.size > 0).map { rows =>
      new TileBlockWriter().write(0, rows, columns, Array.range(0, rows.size), new Array(rows.size), 0, rows.size)
    }
    TileBlockReader.read(blocks.collect().toSeq.map(TileBlock.of(_, 0)).asJava, columns, 0)
  }
}

/**
 * All that it takes to build a layout, as often as need be and on whichever executors there are.
 *
 * @param wanted what it was designed for, which is more than it has if that did not fit
 * @param whole the wanted tables, with nothing left out
 * @param room what it was fitted into
 * @param heapBytes the most of each executor's heap that it may hold
 * @param workingBytes what reductions may hold beside it
 * @param magnify what its shards were sized for
 * @param hasRoomForSpares whether each shard is to get a second holder
 */
private[spark] final case class LayoutDefinition(
    spec: LayoutSpec,
    tables: Seq[LaidOutTable],
    wanted: Seq[TableCopies],
    whole: Seq[LaidOutTable],
    demand: LayoutDemand,
    room: LayoutRoom,
    heapBytes: Long,
    workingBytes: Long,
    settings: SessionSettings,
    magnify: Magnification,
    hasPrivateKeys: Boolean,
    hasRoomForSpares: Boolean)
    extends EarlierLayout {
  def rows: Long = tables.map(_.rows).sum

  /** The cluster that the session's queries over these tables are planned for. */
  def plannedCluster(session: SparkSession): ClusterModel =
    ClusterModel.planned(session).holding(tables.map(_.rows).max)

  /** The rows that are moved to build it. */
  def movedRows: Long = tables.map(_.movedRows).sum

  /** A forecast of the memory and scratch space that it takes. */
  def bytes: Long = tables.map(_.bytes).sum

  lazy val size: LayoutSize = LayoutSize.of(tables)

  /** How many queries join on each of the wanted keys. */
  def keyUses: Map[(TableSnapshot, TableKey), Int] = demand.keyUses

  /** What it leaves out for want of room, and how much would keep that. */
  lazy val shortfall: Option[String] = LayoutShortfall.of(wanted, tables.map(_.copies), LayoutSize.of(whole), room)

  /** Whether it leaves out so much that these queries would gain by a layout that is fitted anew, for them and for that room. */
  def isWorthFittingAgain(queries: => LayoutDemand, present: LayoutRoom): Boolean =
    shortfall.isDefined && new LayoutTrimmer(whole, queries, present).isFarBetterThan(tables.map(_.copies))

  def estimate: LayoutEstimate = {
    val holders = if (hasRoomForSpares) 2 else 1
    new LayoutEstimate(holders * movedRows, holders * bytes)
  }

  def wasDesignedFor(wishes: Seq[TableCopies]): Boolean = wishes.forall(wish => wanted.exists(_.serves(wish)))

  override def tableFor(wish: TableCopies): Option[LaidOutTable] =
    indexOf(wish.table).filter(_ => wasDesignedFor(Seq(wish))).map(tables)

  override protected def outlines: Seq[TableOutline] = tables.flatMap(_.outline)

  /** Whether every row lies in the same shard under the other. */
  def isCutLike(other: LayoutSpec): Boolean =
    spec.shards == other.shards && spec.heavyKeys.sameElements(other.heavyKeys)

  def keysOf(table: TableSnapshot): Seq[TableKey] = indexOf(table).toSeq.flatMap(tables(_).copies.keys)

  def indexOf(table: TableSnapshot): Option[Int] = Some(tables.indexWhere(_.copies.table.id == table.id)).filter(_ >= 0)
}

private[spark] object LayoutDefinition {

  /** A forecast for layouts that are held together. A table that one has from another counts once. */
  def bytesOf(all: Seq[LayoutDefinition]): Long = all
    .flatMap(own => own.tables.map(table => (table.scan.id, own.spec.shards, own.spec.heavyKeys.toSeq) -> table.bytes))
    .toMap
    .values
    .sum
}
