package hypercube.spark.exec.grid

import java.util.function.BooleanSupplier

import scala.jdk.CollectionConverters._

import hypercube.core.join.{AtomCursor, LocalJoin, PartialAggregator}
import hypercube.spark.logical.{GroupedOutput, TupleExpressions}
import hypercube.spark.runtime.codegen.{ColumnarRowView, GeneratedCode, SessionSettings, TupleRow}
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.BoundReference
import org.apache.spark.sql.types.LongType

/** Turns the tuples of a join into the rows that Spark reads. */
private[exec] sealed trait OutputProjector {

  /** @param advance moves the join to its next tuple, if it has one */
  def rows(advance: () => Boolean): Iterator[InternalRow]
}

private[exec] object OutputProjector {
  def apply(tuples: TupleExpressions, totals: Option[GroupedOutput], batchRows: Int, join: LocalJoin): OutputProjector =
    totals.fold[OutputProjector](new Listed(tuples, join))(new Combined(tuples, batchRows, join, _))

  /** The test of one of the join's conditions, for [[LocalJoin.Host.condition]]. */
  def condition(
      tuples: TupleExpressions,
      index: Int,
      cursors: Array[AtomCursor],
      settings: SessionSettings,
      host: LocalJoin.Host): BooleanSupplier = {
    // Numbered by its own fields, a condition has the same code at every hop, and is compiled once.
    val read = tuples.conditions(index).collect { case field: BoundReference => field.ordinal }.distinct
    val tested = new TupleRow(read.map(tuples.fields), cursors)
    def renumbered = tuples.conditions(index).transformUp { case field: BoundReference =>
      field.copy(ordinal = read.indexOf(field.ordinal))
    }
    lazy val predicate = settings.applyTo(GeneratedCode.predicate(renumbered))
    () => { host.stopIfCancelled(); predicate.eval(tested) }
  }

  private final class Listed(tuples: TupleExpressions, join: LocalJoin) extends OutputProjector {
    private val tuple = new TupleRow(tuples.fields, join.cursors)
    private val project = GeneratedCode.projection(tuples.output)

    override def rows(advance: () => Boolean): Iterator[InternalRow] = new Iterator[InternalRow] {
      private var row: InternalRow = _
      private var repeats = 0L

      override def hasNext: Boolean = {
        if (repeats == 0 && advance()) {
          row = project(tuple)
          repeats = join.cappedCount
        }
        repeats > 0
      }

      override def next(): InternalRow = {
        if (!hasNext) throw new NoSuchElementException
        repeats -= 1
        row
      }
    }
  }

  private final class Combined(tuples: TupleExpressions, batchRows: Int, join: LocalJoin, totals: GroupedOutput)
      extends OutputProjector {
    private val output = tuples.output
    private val fields = output.map(column => tuples.fields(column.ordinal))
    private val aggregator = new PartialAggregator(join, fields.asJava, totals.sums, totals.isCounted, batchRows)
    private val types = output.dropRight(totals.sums).map(_.dataType) ++ Seq.fill(totals.sums + 1)(LongType)
    private val project = GeneratedCode.projection(types.zipWithIndex.map { case (dataType, ordinal) =>
      BoundReference(ordinal, dataType, nullable = true)
    })

    override def rows(advance: () => Boolean): Iterator[InternalRow] =
      Iterator.continually(aggregator.next(() => advance())).takeWhile(_.size > 0).flatMap { groups =>
        val group = new ColumnarRowView(groups)
        Iterator.tabulate(groups.size)(row => project(group.at(row)))
      }
  }
}
