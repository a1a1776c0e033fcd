package hypercube.spark.site

import scala.jdk.CollectionConverters._

import hypercube.core.join.{Combiner, Join}
import hypercube.core.shuffle.SliceRun
import hypercube.spark.columns.{Generated, RowsRow, TupleRow}
import hypercube.spark.recognise.Totals
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.BoundReference
import org.apache.spark.sql.types.LongType

/** Turns the tuples of one slice after another into the rows that Spark reads. */
private sealed trait Yield {
  def rows(run: SliceRun): Iterator[InternalRow]
}

private object Yield {
  def apply(joining: Joining, join: Join): Yield =
    joining.totals.fold[Yield](new Listed(joining, join))(new Combined(joining, join, _))

  private final class Listed(joining: Joining, join: Join) extends Yield {
    private val tuple = new TupleRow(joining.tuples.fields, join.cursors)
    private val project = Generated.projection(joining.tuples.output)

    override def rows(run: SliceRun): Iterator[InternalRow] = new Iterator[InternalRow] {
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

  private final class Combined(joining: Joining, join: Join, totals: Totals) extends Yield {
    private val output = joining.tuples.output
    private val fields = output.map(column => joining.tuples.fields(column.ordinal))
    private val combiner = new Combiner(join, fields.asJava, totals.sums, joining.batchRows)
    private val types = output.dropRight(totals.sums).map(_.dataType) ++ Seq.fill(totals.sums + 1)(LongType)
    private val project = Generated.projection(types.zipWithIndex.map { case (dataType, ordinal) =>
      BoundReference(ordinal, dataType, nullable = true)
    })

    override def rows(run: SliceRun): Iterator[InternalRow] =
      Iterator.continually(combiner.next(() => run.next())).takeWhile(_.size > 0).flatMap { groups =>
        val group = new RowsRow(groups)
        Iterator.tabulate(groups.size)(row => project(group.at(row)))
      }
  }
}
