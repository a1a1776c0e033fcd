package hypercube.spark.vector.expression

import scala.jdk.CollectionConverters._

import hypercube.core.tile.WordColumn
import hypercube.core.vector.{RowBatch, VectorExpression}
import hypercube.spark.codegen.{ColumnPacker, GeneratedCode}
import hypercube.spark.vector.{BatchRowView, Batches}
import org.apache.commons.lang3.SerializationUtils
import org.apache.spark.sql.catalyst.expressions.{BoundReference, Expression}

/**
 * Runs Spark's generated code for a bound expression on each row in turn. The code is generated for the first batch.
 *
 * @param checkCancelled is called between rows, since a user's function may take long over each
 */
private final class GeneratedExpression(expression: Expression, partition: Int, checkCancelled: Runnable)
    extends VectorExpression {
  private lazy val columns = expression.collect { case column: BoundReference => column.ordinal }.distinct
  private lazy val packer = new ColumnPacker(Seq(expression.dataType), RowBatch.MOST_ROWS)

  /** Spark's expressions keep state, such as a lambda's variable, without saying so. Hence the copy. */
  private lazy val projection = {
    val renumbered = SerializationUtils.clone(Tuple1(expression))._1.transformUp { case column: BoundReference =>
      column.copy(ordinal = columns.indexOf(column.ordinal))
    }
    GeneratedCode.value(renumbered, partition)
  }

  override def evaluate(batch: RowBatch): WordColumn = {
    val view = new BatchRowView(new RowBatch(batch.size, columns.map(batch.columns.get).asJava))
    var made: WordColumn = null
    try
      for (row <- 0 until batch.size) {
        checkCancelled.run()
        packer.add(projection(view.at(row)))
      }
    finally made = packer.drain().columns()(0)
    Batches.fromStored(made, expression.dataType)
  }
}
