package hypercube.spark.columns

import scala.collection.mutable

import hypercube.core.tile.{Bits, Chunk, Range, Rows}
import hypercube.spark.columns.InputEvaluationException.marking
import org.apache.commons.lang3.SerializationUtils
import org.apache.spark.sql.catalyst.expressions._

/**
 * An atom's filters, over the columns that are scanned. They are applied in this order.
 *
 * @param derived ranges that the query only implies
 */
final case class Filters(stated: Seq[Range], residual: Option[Expression], derived: Seq[Range])

/**
 * A column of a source, as an expression over those that are scanned.
 *
 * @param users the atoms that need it. It is computed for their rows alone, since their filters may guard it
 * @param shown if it is the hash of a key, that key in terms of the source's other columns
 */
final case class Made(value: Expression, users: Long, shown: Seq[Expression])

/** How the scanned rows of a source become a chunk: which rows each atom keeps, and which columns are made of them. */
final case class Selection(atoms: Int, filters: Map[Int, Filters], columns: Seq[Made]) {

  /** The atoms that have the same filters. Only the hash code tells apart Spark's constants 0.0 and -0.0. */
  val twins: Seq[(Filters, Seq[Int])] =
    filters.toSeq.groupMap { case (_, same) => same -> same.hashCode }(_._1).toSeq.map { case ((same, _), atoms) =>
      same -> atoms
    }

  /** The key in a column, for people. */
  def name(chunk: Chunk, column: Int, row: Int): String = {
    val made = columns(column)
    val parts = if (made.shown.nonEmpty) made.shown else Seq(BoundReference(column, made.value.dataType, true))
    val values = new RowsRow(chunk.rows).at(row)
    parts.map(part => String.valueOf(ToPrettyString(part, Some("UTC")).eval(values)).take(60)).mkString(", ")
  }
}

/**
 * Applies a selection. It holds generated code, so each thread needs its own.
 *
 * @param stopIfCancelled is called between rows, since a user's function may take long over each
 */
final class Selector(selection: Selection, stopIfCancelled: () => Unit) {
  private val predicates = mutable.Map.empty[Expression, BasePredicate]
  private val projections = mutable.Map.empty[Expression, UnsafeProjection]

  /** One chunk, unless the columns that are computed are wide. Those are made for a few rows at a time. */
  def apply(rows: Rows): Iterator[Chunk] = {
    val all = Bits.all(rows.size)
    val live = new Array[Array[Long]](selection.atoms)
    val statedRows = new Array[Long](selection.atoms)
    val stated = mutable.Map.empty[(Seq[Range], Option[Expression]), Array[Long]]
    for ((filters, atoms) <- selection.twins) {
      val passing = stated.getOrElseUpdate(
        (filters.stated, filters.residual),
        filters.residual.foldLeft(keep(rows, all, filters.stated))(keep(rows, _, _)))
      val kept = keep(rows, passing, filters.derived)
      for (atom <- atoms) {
        live(atom) = kept
        statedRows(atom) = Bits.count(passing).toLong
      }
    }
    val scanned = selection.columns.map(_.value).map {
      case column: BoundReference => rows.columns()(column.ordinal)
      case _ => null
    }
    val whole = new Chunk(new Rows(rows.size, scanned.toArray), live, statedRows)
    Iterator.unfold(0)(from => Option.when(from < rows.size)(complete(rows, whole, from)))
  }

  /** The rows of `whole` that begin at `from`, with their computed columns, and where they end. */
  private def complete(rows: Rows, whole: Chunk, from: Int): (Chunk, Int) = {
    val computations =
      for ((made, column) <- selection.columns.zipWithIndex if whole.rows.columns()(column) == null)
        yield new Computation(column, made.value, rows, whole.union(made.users), rows.size - from)
    var to = if (computations.isEmpty) rows.size else from
    while (to < rows.size && !computations.exists(_.packer.isHeapFull)) {
      stopIfCancelled()
      val end = math.min(rows.size, to + Selector.StepRows)
      computations.foreach(_.add(to, end))
      to = end
    }
    val part = whole.slice(from, to)
    for (done <- computations) part.rows.columns()(done.column) = done.packer.result().columns()(0)
    (part, to)
  }

  private final class Computation(val column: Int, value: Expression, rows: Rows, needed: Array[Long], capacity: Int) {
    val packer = new Packer(Seq(value.dataType), capacity)
    private val projection = projections.getOrElseUpdate(value, Generated.projection(Seq(unshared(value))))
    private val row = new RowsRow(rows)

    def add(from: Int, to: Int): Unit =
      for (at <- from until to)
        if (Bits.has(needed, at)) packer.add(marking(projection(row.at(at)))) else packer.addNulls()
  }

  private def keep(rows: Rows, bits: Array[Long], ranges: Seq[Range]): Array[Long] =
    ranges.foldLeft(bits)((kept, range) => range.keep(rows, kept))

  private def keep(rows: Rows, bits: Array[Long], condition: Expression): Array[Long] = {
    val predicate = predicates.getOrElseUpdate(condition, Generated.predicate(unshared(condition)))
    val row = new RowsRow(rows)
    Bits.keep(bits, at => { stopIfCancelled(); marking(predicate.eval(row.at(at))) })
  }

  /** Spark gives each task its own copy, so its expressions keep state, such as a lambda's variable, and do not say so. */
  private def unshared(expression: Expression): Expression = SerializationUtils.clone(Tuple1(expression))._1
}

private object Selector {
  private val StepRows = 64
}
