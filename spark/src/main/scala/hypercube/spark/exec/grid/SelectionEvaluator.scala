package hypercube.spark.exec.grid

import scala.collection.mutable

import hypercube.core.tile.{ColumnarRows, InputChunk, RangeFilter, RowSets}
import hypercube.spark.runtime.codegen.{ColumnPacker, ColumnarRowView, GeneratedCode, SourceSelection}
import hypercube.spark.runtime.codegen.InputEvaluationException.marking
import org.apache.commons.lang3.SerializationUtils
import org.apache.spark.sql.catalyst.expressions._

/**
 * Applies a selection. It holds generated code, so each thread needs its own.
 *
 * @param stopIfCancelled is called between rows, since a user's function may take long over each
 */
final class SelectionEvaluator(selection: SourceSelection, stopIfCancelled: () => Unit) {
  private val predicates = mutable.Map.empty[Expression, BasePredicate]
  private val projections = mutable.Map.empty[Expression, UnsafeProjection]
  private val kernels = mutable.Map.empty[Expression, Option[ChunkExpression]]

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
    def rowsOf(atoms: Long) = new InputChunk(rows, live, statedRows).union(atoms)
    val scanned = selection.columns.map { made =>
      made.value match {
        case column: BoundReference => rows.columns()(column.ordinal)
        case value => inBatches(value).map(_.values(rows, rowsOf(made.users))).orNull
      }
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

  private def keep(rows: ColumnarRows, bits: Array[Long], condition: Expression): Array[Long] =
    inBatches(condition).map(_.keep(rows, bits)).getOrElse {
      val predicate = predicates.getOrElseUpdate(condition, GeneratedCode.predicate(unshared(condition)))
      val row = new ColumnarRowView(rows)
      RowSets.keep(bits, at => { stopIfCancelled(); marking(predicate.eval(row.at(at))) })
    }

  private def inBatches(value: Expression): Option[ChunkExpression] =
    kernels.getOrElseUpdate(
      value,
      Option.when(ChunkExpression.covers(value))(new ChunkExpression(unshared(value), stopIfCancelled)))

  /** Spark gives each task its own copy, so its expressions keep state, such as a lambda's variable, and do not say so. */
  private def unshared(expression: Expression): Expression = SerializationUtils.clone(Tuple1(expression))._1
}

private[exec] object SelectionEvaluator {
  private val StepRows = 64
}
