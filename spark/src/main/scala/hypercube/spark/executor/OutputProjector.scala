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
  def apply(descriptor: JoinTaskDescriptor, join: LocalJoin): OutputProjector =
    descriptor.totals.fold[OutputProjector](new Listed(descriptor, join))(new Combined(descriptor, join, _))

  private final class Listed(descriptor: JoinTaskDescriptor, join: LocalJoin) extends OutputProjector {
    private val tuple = new TupleRow(descriptor.tuples.fields, join.cursors)
    private val project = GeneratedCode.projection(descriptor.tuples.output)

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

  private final class Combined(descriptor: JoinTaskDescriptor, join: LocalJoin, totals: GroupedOutput)
      extends OutputProjector {
    private val output = descriptor.tuples.output
    private val fields = output.map(column => descriptor.tuples.fields(column.ordinal))
    private val aggregator = new PartialAggregator(join, fields.asJava, totals.sums, descriptor.batchRows)
    private val types = output.dropRight(totals.sums).map(_.dataType) ++ Seq.fill(totals.sums + 1)(LongType)
    private val project = GeneratedCode.projection(types.zipWithIndex.map { case (dataType, ordinal) =>
      BoundReference(ordinal, dataType, nullable = true)
    })

    override def rows(run: SliceRunner): Iterator[InternalRow] =
      Iterator.continually(aggregator.next(() => run.next())).takeWhile(_.size > 0).flatMap { groups =>
        val group = new ColumnarRowView(groups)
        Iterator.tabulate(groups.size)(row => project(group.at(row)))
      }
  }
}
