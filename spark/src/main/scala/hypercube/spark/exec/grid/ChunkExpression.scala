package hypercube.spark.exec.grid

import scala.jdk.CollectionConverters._

import hypercube.core.tile.{ColumnarRows, WordColumn}
import hypercube.core.vector.{BatchColumn, ColumnSource, RowBatch, VectorExpression}
import hypercube.spark.runtime.codegen.InputEvaluationException.marking
import hypercube.spark.runtime.codegen.WordTypes
import hypercube.spark.runtime.columnar.Batches
import hypercube.spark.runtime.expression.CompiledExpression
import org.apache.spark.sql.catalyst.expressions.{BoundReference, Expression, UserDefinedExpression}

/** Computes a block's key or filter for some rows of a chunk, with the vector operators' kernels. Rows are given as bitmaps. */
private[grid] final class ChunkExpression(bound: Expression, stopIfCancelled: () => Unit) {

  /** The columns of the batches that `compiled` takes. */
  val read: Seq[BoundReference] = bound.collect { case column: BoundReference => column }.distinct
  val compiled: VectorExpression = CompiledExpression(bound.transformUp { case column: BoundReference =>
    column.copy(ordinal = read.indexOf(column))
  }).create(0, () => stopIfCancelled())

  /** The other rows get nulls. */
  def values(rows: ColumnarRows, wanted: Array[Long]): WordColumn = {
    val (words, nulls) = (new Array[Long](rows.size), new Array[Boolean](rows.size))
    java.util.Arrays.fill(nulls, true)
    var present = 0
    forBatches(rows, wanted) { (batch, numbers) =>
      val found = compiled.evaluate(batch)
      var at = 0
      while (at < numbers.length) {
        if (!found.isNull(at)) {
          words(numbers(at)) = found.words()(at)
          nulls(numbers(at)) = false
          present += 1
        }
        at += 1
      }
    }
    new WordColumn(words, if (present == rows.size) null else nulls, null)
  }

  def keep(rows: ColumnarRows, tested: Array[Long]): Array[Long] = {
    val (kept, passing) = (new Array[Long](tested.length), new Array[Int](RowBatch.MOST_ROWS))
    forBatches(rows, tested) { (batch, numbers) =>
      for (at <- 0 until compiled.select(batch, passing)) kept(numbers(passing(at)) >>> 6) |= 1L << numbers(passing(at))
    }
    kept
  }

  private def forBatches(rows: ColumnarRows, wanted: Array[Long])(work: (RowBatch, Array[Int]) => Unit): Unit = {
    val sources =
      read.map(column => Batches.source(new ColumnSource.Flat(rows.columns()(column.ordinal)), column.dataType))
    val all = java.util.BitSet.valueOf(wanted).stream.toArray
    for (first <- all.indices by RowBatch.MOST_ROWS) {
      val numbers = all.slice(first, first + RowBatch.MOST_ROWS)
      // A kernel that is cancelled must not seem to have met an error in a row.
      try marking(work(new RowBatch(numbers.length, sources.map(new BatchColumn(_, numbers)).asJava), numbers))
      finally stopIfCancelled()
    }
  }
}

private[grid] object ChunkExpression {

  /** A user's function may take long over each row, and other values than words may be of any size. */
  def covers(value: Expression): Boolean =
    WordTypes.hold(value.dataType) && value.deterministic && !value.exists(_.isInstanceOf[UserDefinedExpression])
}
