package hypercube.spark.executor

import scala.jdk.CollectionConverters._

import hypercube.core.join.{LocalJoin, PartialAggregator}
import hypercube.core.shuffle.SliceRunner
import hypercube.spark.codegen.{ColumnarRowView, GeneratedCode, TupleRow}
import hypercube.spark.recognise.GroupedOutput
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.BoundReference
import org.apache.spark.sql.types.LongType

/** Turns the tuples of one slice after another into the rows that Spark reads. */
private sealed trait OutputProjector {
  def rows(run: SliceRunner): Iterator[InternalRow]
}

private object OutputProjector {
  def apply(joining: JoinTaskDescriptor, join: LocalJoin): OutputProjector =
    joining.totals.fold[OutputProjector](new Listed(joining, join))(new Combined(joining, join, _))

  private final class Listed(joining: JoinTaskDescriptor, join: LocalJoin) extends OutputProjector {
    private val tuple = new TupleRow(joining.tuples.fields, join.cursors)
    private val project = GeneratedCode.projection(joining.tuples.output)

    override def rows(run: SliceRunner): Iterator[InternalRow] = new Iterator[InternalRow] {
      private var row: InternalRow = _
      private var repeats = 0L

      override def hasNext: Boolean = {
        if (repeats == 0 && run.next()) {
          row = project(tuple)
          repeats = join.count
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

  private final class Combined(joining: JoinTaskDescriptor, join: LocalJoin, totals: GroupedOutput)
      extends OutputProjector {
    private val output = joining.tuples.output
    private val fields = output.map(column => joining.tuples.fields(column.ordinal))
    private val combiner = new PartialAggregator(join, fields.asJava, totals.sums, joining.batchRows)
    private val types = output.dropRight(totals.sums).map(_.dataType) ++ Seq.fill(totals.sums + 1)(LongType)
    private val project = GeneratedCode.projection(types.zipWithIndex.map { case (dataType, ordinal) =>
      BoundReference(ordinal, dataType, nullable = true)
    })

    override def rows(run: SliceRunner): Iterator[InternalRow] =
      Iterator.continually(combiner.next(() => run.next())).takeWhile(_.size > 0).flatMap { groups =>
        val group = new ColumnarRowView(groups)
        Iterator.tabulate(groups.size)(row => project(group.at(row)))
      }
  }
}
