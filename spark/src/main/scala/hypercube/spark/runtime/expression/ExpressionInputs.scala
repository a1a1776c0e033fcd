package hypercube.spark.runtime.expression

import hypercube.core.vector.keys.KeyColumns
import hypercube.spark.runtime.columnar.ValueKinds
import org.apache.spark.sql.catalyst.expressions.{BoundReference, Expression}

/** The columns that a bound expression reads, each once. */
private[spark] final case class ExpressionInputs(expression: Expression) {
  val columns: Seq[BoundReference] = expression.collect { case column: BoundReference => column }.distinctBy(_.ordinal)
  val ordinals: Array[Int] = columns.map(_.ordinal).toArray

  def asKey: KeyColumns = new KeyColumns(ordinals, ValueKinds.ofAll(columns.map(_.dataType)))

  /** The expression or a copy of it, bound to a batch of just these columns. */
  def renumbered(copy: Expression): Expression = copy.transformUp { case column: BoundReference =>
    column.copy(ordinal = ordinals.indexOf(column.ordinal))
  }
}
