package hypercube.spark.layout

import scala.annotation.tailrec
import scala.collection.immutable.BitSet
import scala.collection.mutable

import hypercube.spark.logical.RowOrigins

/**
 * Fits tables into too little room. It leaves out, one after another, the column or copy that frees most bytes for each query
 * that it slows. A query is slowed if it needs a column that is gone, and so reads that table's files, or joins on a key that
 * has no copy. A table goes altogether only when it can lose nothing more and still serve a query.
 */
private[layout] final class LayoutTrimmer(whole: Seq[LaidOutTable], demand: LayoutDemand, room: LayoutRoom) {
  import LayoutTrimmer._

  private val tables = whole.map(new Table(_, demand)).toVector

  private lazy val fitted: Vector[Kept] = trim(tables.map(_.whole), Nil)

  /**
   * What is left of each table, without those of which nothing is.
   *
   * @param laidOut some of the tables as they are built already. They are cut no other way unless that is far better
   */
  def result(laidOut: Seq[TableCopies]): Seq[TableCopies] = {
    def start(table: Table) = if (laidOut.exists(_.table == table.wish.table)) table.keptAs(laidOut) else table.whole
    val continued = trim(tables.map(start), Nil)
    (if (isFarBetter(continued)) fitted else continued).filter(_.copies > 0).map(_.asCopies)
  }

  /** Whether the result would slow far fewer queries than these copies of the same tables do. */
  def isFarBetterThan(present: Seq[TableCopies]): Boolean = isFarBetter(tables.map(_.keptAs(present)))

  private def isFarBetter(other: Seq[Kept]): Boolean =
    fitted.map(_.slowedQueries).sum < other.map(_.slowedQueries).sum * WorthBuildingAgain

  /** @param made the cuts so far, each with its table's number, and the latest first */
  @tailrec private def trim(kept: Vector[Kept], made: List[(Int, Cut)]): Vector[Kept] = {
    val size = sizeOf(kept)
    val lacking = room.lackingBytes(size)
    val offers = for ((own, table) <- kept.zipWithIndex if lacking > 0; offer <- own.offers) yield table -> offer
    val best = offers.maxByOption { case (table, offer) =>
      val gain = lacking - room.lackingBytes(size - kept(table).size + offer.after.size).max(0)
      gain / (offer.slowedQueries + LaterQueries)
    }
    best match {
      case Some((table, offer)) => trim(kept.updated(table, offer.after), (table, offer.cut) :: made)
      case None => made.foldLeft(kept) { case (now, (table, cut)) => undoneIfItFits(now, table, cut) }
    }
  }

  /** The last cut may have freed enough for some of the earlier ones. */
  private def undoneIfItFits(kept: Vector[Kept], table: Int, cut: Cut): Vector[Kept] =
    Some(kept.updated(table, kept(table).undoing(cut))).filter(more => room.holds(sizeOf(more))).getOrElse(kept)

  private def sizeOf(kept: Seq[Kept]): LayoutSize = kept.map(_.size).foldLeft(LayoutSize.Zero)(_ + _)
}

private object LayoutTrimmer {

  /** What a cut is taken to slow beside the batch, so that a column which nobody reads does not go for a few bytes. */
  private val LaterQueries = 0.25

  /** A new layout must slow less than this part of the queries that the present one slows. */
  private val WorthBuildingAgain = 0.75

  private sealed trait Cut
  private final case class ColumnCut(column: Int) extends Cut
  private final case class CopyCut(copy: Int) extends Cut

  private final case class Offer(cut: Cut, after: Kept, slowedQueries: Double)

  /** What does not change about a table while it is trimmed. Columns are numbered as in the table. */
  private final class Table(val surveyed: LaidOutTable, demand: LayoutDemand) {
    val wish: TableCopies = surveyed.copies
    val joins: Seq[Int] = demand.joinsOn(wish)
    val reads: Map[BitSet, Double] = demand.readsOf(wish).filter(_._1.forall(wish.columns.toSet))
    val keyColumns: Seq[BitSet] = wish.keys.map(_.columns.map(_._1).to(BitSet))

    /** `since` may need them, and they take a few bits. */
    val origins: BitSet = wish.columns.filter(column => RowOrigins.isColumn(wish.table.columns(column))).to(BitSet)

    private val places = wish.columns.zipWithIndex.toMap
    private val unpackedRow = places.values.iterator.map(surveyed.sample.unpackedBytes).sum

    val packedBytes: Map[Int, Long] = places.transform((_, place) => surveyed.sample.packedBytes(surveyed.rows, place))

    val parcelBytes: Map[Int, Long] = places.transform { (_, place) =>
      (surveyed.census.parcelBytes * surveyed.sample.unpackedBytes(place) / unpackedRow).toLong
    }

    def whole: Kept = keeping(wish.keys.size, wish.columns.to(BitSet))

    def keptAs(layout: Seq[TableCopies]): Kept =
      layout.find(_.table == wish.table).fold(keeping(0, BitSet.empty)) { own =>
        keeping(wish.keys.segmentLength(own.keys.contains), own.columns.to(BitSet))
      }

    def keeping(copies: Int, columns: BitSet): Kept = {
      val gone = wish.columns.filterNot(columns)
      Kept(this, copies, columns, gone.map(packedBytes).sum, gone.map(parcelBytes).sum)
    }
  }

  /**
   * The first copies of a table, with some of its columns.
   *
   * @param freedBytes what the other columns would take in each copy
   */
  private final case class Kept(table: Table, copies: Int, columns: BitSet, freedBytes: Long, freedParcelBytes: Long) {
    val size: LayoutSize = LayoutSize.ofTable(
      table.surveyed.copyBytes.take(copies).map(_ - freedBytes),
      table.surveyed.census.parcelBytes - freedParcelBytes)

    private lazy val served = table.reads.filter(read => copies > 0 && read._1.subsetOf(columns))

    def asCopies: TableCopies = table.wish.narrowedTo(copies, columns)

    def slowedQueries: Double = table.reads.values.sum - served.values.sum + table.joins.drop(copies).sum

    lazy val offers: Seq[Offer] =
      if (copies == 0) Nil
      else {
        val readers = mutable.Map.empty[Int, Double].withDefaultValue(0)
        for ((read, queries) <- served; column <- read) readers(column) += queries
        val ofAllReads = served.keys.foldLeft(columns)(_ & _)
        val fixed = table.keyColumns.take(copies).foldLeft(table.origins | ofAllReads)(_ | _)
        val narrower =
          columns.diff(fixed).toSeq.map(column => Offer(ColumnCut(column), without(column), readers(column)))
        val slowed = if (copies > 1) table.joins(copies - 1).toDouble else served.values.sum
        narrower ++ Option.when(copies > 1 || narrower.isEmpty)(
          Offer(CopyCut(copies - 1), copy(copies = copies - 1), slowed))
      }

    def undoing(cut: Cut): Kept = cut match {
      case ColumnCut(column) if copies > 0 => table.keeping(copies, columns + column)
      case CopyCut(number) if number == copies => table.keeping(copies + 1, columns | table.keyColumns(number))
      case _ => this
    }

    private def without(column: Int): Kept = Kept(
      table,
      copies,
      columns - column,
      freedBytes + table.packedBytes(column),
      freedParcelBytes + table.parcelBytes(column))
  }
}
