package hypercube.spark.codegen

import scala.collection.mutable

import hypercube.core.tile.{ColumnarRows, InputChunk, RangeFilter, RowSets}
import hypercube.spark.codegen.InputEvaluationException.marking
import org.apache.commons.lang3.SerializationUtils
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

  /** The key in a column, for people. */
  def name(chunk: InputChunk, column: Int, row: Int): String = {
    val made = columns(column)
    val parts = if (made.shown.nonEmpty) made.shown else Seq(BoundReference(column, made.value.dataType, true))
    val values = new ColumnarRowView(chunk.rows).at(row)
    parts.map(part => String.valueOf(ToPrettyString(part, Some("UTC")).eval(values)).take(60)).mkString(", ")
  }
}

/**
 * Applies a selection. It holds generated code, so each thread needs its own.
 *
 * @param stopIfCancelled is called between rows, since a user's function may take long over each
 */
final class SelectionEvaluator(selection: SourceSelection, stopIfCancelled: () => Unit) {
  private val predicates = mutable.Map.empty[Expression, BasePredicate]
  private val projections = mutable.Map.empty[Expression, UnsafeProjection]

  /** One chunk, unless the columns that are computed are wide. Those are made for a few rows at a time. */
  def apply(rows: ColumnarRows): Iterator[InputChunk] = {
    val all = RowSets.all(rows.size)
    val live = new Array[Array[Long]](selection.atoms)
    val statedRows = new Array[Long](selection.atoms)
    val stated = mutable.Map.empty[(Seq[RangeFilter], Option[Expression]), Array[Long]]
    for ((filters, atoms) <- selection.twins) {
      val passing = stated.getOrElseUpdate(
        (filters.stated, filters.residual),
        filters.residual.foldLeft(keep(rows, all, filters.stated))(keep(rows, _, _)))
      val kept = keep(rows, passing, filters.derived)
      for (atom <- atoms) {
        live(atom) = kept
        statedRows(atom) = RowSets.count(passing).toLong
      }
    }
    val scanned = selection.columns.map(_.value).map {
      case column: BoundReference => rows.columns()(column.ordinal)
      case _ => null
    }
    val whole = new InputChunk(new ColumnarRows(rows.size, scanned.toArray), live, statedRows)
    Iterator.unfold(0)(from => Option.when(from < rows.size)(complete(rows, whole, from)))
  }

  /** The rows of `whole` that begin at `from`, with their computed columns, and where they end. */
  private def complete(rows: ColumnarRows, whole: InputChunk, from: Int): (InputChunk, Int) = {
    val computations =
      for ((made, column) <- selection.columns.zipWithIndex if whole.rows.columns()(column) == null)
        yield new Computation(column, made.value, rows, whole.union(made.users), rows.size - from)
    var to = if (computations.isEmpty) rows.size else from
    while (to < rows.size && !computations.exists(_.packer.isHeapFull)) {
      stopIfCancelled()
      val end = math.min(rows.size, to + SelectionEvaluator.StepRows)
      computations.foreach(_.add(to, end))
      to = end
    }
    val part = whole.slice(from, to)
    for (done <- computations) part.rows.columns()(done.column) = done.packer.result().columns()(0)
    (part, to)
  }

  private final class Computation(
      val column: Int,
      value: Expression,
      rows: ColumnarRows,
      needed: Array[Long],
      capacity: Int) {
    val packer = new ColumnPacker(Seq(value.dataType), capacity)
    private val projection = projections.getOrElseUpdate(value, GeneratedCode.projection(Seq(unshared(value))))
    private val row = new ColumnarRowView(rows)

    def add(from: Int, to: Int): Unit =
      for (at <- from until to)
        if (RowSets.has(needed, at)) packer.add(marking(projection(row.at(at)))) else packer.addNulls()
  }

  private def keep(rows: ColumnarRows, bits: Array[Long], ranges: Seq[RangeFilter]): Array[Long] =
    ranges.foldLeft(bits)((kept, range) => range.keep(rows, kept))

  private def keep(rows: ColumnarRows, bits: Array[Long], condition: Expression): Array[Long] = {
    val predicate = predicates.getOrElseUpdate(condition, GeneratedCode.predicate(unshared(condition)))
    val row = new ColumnarRowView(rows)
    RowSets.keep(bits, at => { stopIfCancelled(); marking(predicate.eval(row.at(at))) })
  }

  /** Spark gives each task its own copy, so its expressions keep state, such as a lambda's variable, and do not say so. */
  private def unshared(expression: Expression): Expression = SerializationUtils.clone(Tuple1(expression))._1
}

private object SelectionEvaluator {
  private val StepRows = 64
}
