package hypercube.spark.exec.grid

import scala.jdk.CollectionConverters._

import hypercube.core.join.{AtomCursor, LocalJoin}
import hypercube.core.tile.WordColumn
import hypercube.core.vector.{BatchColumn, ColumnSource, RowBatch}
import hypercube.spark.logical.TupleExpressions
import hypercube.spark.runtime.codegen.SessionSettings
import hypercube.spark.runtime.columnar.Batches

/** Tests one of a cell's conditions on a whole batch of tuples, with the vector operators' kernels. */
private[exec] final class KernelCondition(
    tuples: TupleExpressions,
    index: Int,
    cursors: Array[AtomCursor],
    settings: SessionSettings,
    host: LocalJoin.Host)
    extends LocalJoin.BatchTest {
  private lazy val test = new ChunkExpression(tuples.conditions(index), host.stopIfCancelled _)
  private var isUsable = ChunkExpression.covers(tuples.conditions(index))

  /** After an error it declines every batch, since an error must be put off for its own tuple alone. */
  override def select(size: Int, passing: Array[Int]): Int =
    if (!isUsable) LocalJoin.BatchTest.DECLINED
    else
      try
        settings.applyTo {
          val all = Array.range(0, size)
          val columns =
            test.read.map(field => new BatchColumn(Batches.source(source(field.ordinal), field.dataType), all))
          test.compiled.select(new RowBatch(size, columns.asJava), passing)
        }
      catch {
        case _: Exception =>
          isUsable = false
          LocalJoin.BatchTest.DECLINED
      }

  /** A cursor reuses its arrays, so the values are copied. A kernel takes a null's word to be 0. */
  private def source(ordinal: Int): ColumnSource = (rows, from, count) => {
    val field = tuples.fields(ordinal)
    val values: WordColumn = new ColumnSource.Flat(cursors(field.atom).column(field.column)).gather(rows, from, count)
    if (values.nulls != null) for (row <- 0 until count) if (values.isNull(row)) values.words()(row) = 0
    values
  }
}
