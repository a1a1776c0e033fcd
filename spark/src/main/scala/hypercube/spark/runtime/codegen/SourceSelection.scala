package hypercube.spark.runtime.codegen

import hypercube.core.tile.{InputChunk, RangeFilter}
import org.apache.spark.sql.catalyst.expressions._

/**
 * An atom's filters, over the columns that are scanned. They are applied in this order.
 *
 * @param derived ranges that the query only implies
 */
final case class AtomFilters(stated: Seq[RangeFilter], residual: Option[Expression], derived: Seq[RangeFilter])

/**
 * A column of a source, as an expression over those that are scanned.
 *
 * @param users the atoms that need it. It is computed for their rows alone, since their filters may guard it
 * @param shown if it is the hash of a key, that key in terms of the source's other columns
 */
final case class ComputedColumn(value: Expression, users: Long, shown: Seq[Expression])

/** How the scanned rows of a source become a chunk: which rows each atom keeps, and which columns are made of them. */
final case class SourceSelection(atoms: Int, filters: Map[Int, AtomFilters], columns: Seq[ComputedColumn]) {

  /** The atoms that have the same filters. Only the hash code tells apart Spark's constants 0.0 and -0.0. */
  val twins: Seq[(AtomFilters, Seq[Int])] =
    filters.toSeq.groupMap { case (_, same) => same -> same.hashCode }(_._1).toSeq.map { case ((same, _), atoms) =>
      same -> atoms
    }

  /** By column. Each makes its formatters on first use, which costs far more than a name. */
  @transient private lazy val printers: Seq[Seq[Expression]] = columns.zipWithIndex.map { case (made, column) =>
    val parts = if (made.shown.nonEmpty) made.shown else Seq(BoundReference(column, made.value.dataType, true))
    parts.map(ToPrettyString(_, Some("UTC")))
  }

  /** The key in a column, for people. */
  def name(chunk: InputChunk, column: Int, row: Int): String = {
    val values = new ColumnarRowView(chunk.rows).at(row)
    printers(column).map(part => String.valueOf(part.eval(values)).take(60)).mkString(", ")
  }
}
