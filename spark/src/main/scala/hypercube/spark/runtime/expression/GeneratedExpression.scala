package hypercube.spark.runtime.expression

import scala.jdk.CollectionConverters._
import scala.util.control.NonFatal

import hypercube.core.tile.WordColumn
import hypercube.core.vector.{RowBatch, VectorExpression}
import hypercube.core.vector.expression.Declined
import hypercube.spark.runtime.codegen.{ColumnPacker, GeneratedCode}
import hypercube.spark.runtime.columnar.{BatchRowView, Batches}
import org.apache.commons.lang3.SerializationUtils
import org.apache.spark.sql.catalyst.expressions.Expression

/**
 * Runs Spark's generated code for a bound expression on each row in turn. The code is generated for the first batch.
 *
 * @param checkCancelled is called between rows, since a user's function may take long over each
 * @param isPart whether kernels read its values, in which case it declines a batch for which they are large
 */
private final class GeneratedExpression(
    expression: Expression,
    partition: Int,
    checkCancelled: Runnable,
    isPart: Boolean = false)
    extends VectorExpression {
  private lazy val inputs = ExpressionInputs(expression)
  private lazy val packer = new ColumnPacker(Seq(expression.dataType), RowBatch.MOST_ROWS)

  /** Spark's expressions keep state, such as a lambda's variable, without saying so. Hence the copy. */
  private lazy val projection =
    GeneratedCode.value(inputs.renumbered(SerializationUtils.clone(Tuple1(expression))._1), partition)

  override def evaluate(batch: RowBatch): WordColumn = {
    val view = new BatchRowView(new RowBatch(batch.size, inputs.ordinals.toSeq.map(batch.columns.get).asJava))
    var made: WordColumn = null
    try computeAll(view, batch.size)
    finally made = packer.drain().columns()(0)
    Batches.fromStored(made, expression.dataType)
  }

  private def computeAll(view: BatchRowView, rows: Int): Unit = {
    var bytes = 0L
    for (row <- 0 until rows) {
      checkCancelled.run()
      val value = projection(view.at(row))
      bytes += value.getSizeInBytes
      Declined.unless(!isPart || bytes <= Declined.MOST_HEAP_BYTES)
      packer.add(value)
    }
  }
}

/** Declines a batch in which an expression raises an error, since Spark may not have computed it for that row. */
private final class Tentative(expression: VectorExpression) extends VectorExpression {
  override def evaluate(batch: RowBatch): WordColumn = declining(expression.evaluate(batch))

  override def select(batch: RowBatch, passing: Array[Int]): Int = declining(expression.select(batch, passing))

  private def declining[T](work: => T): T =
    try work
    catch { case NonFatal(_) => throw new Declined }
}
