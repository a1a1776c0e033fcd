package hypercube.spark.vector.expression

import hypercube.core.vector.{ValueKind, VectorExpression}
import hypercube.spark.vector.ValueKinds
import org.apache.spark.sql.catalyst.expressions._

/**
 * A Catalyst expression, ready to be sent to the tasks that compute it for batches.
 *
 * @param bound refers to a batch's columns by their numbers
 */
final case class CompiledExpression(bound: Expression) {
  def kind: ValueKind = ValueKinds.of(bound.dataType)

  /**
   * An instance for one operator of one partition. Its subqueries must have their results by now, and it must be made
   * and used under the session's SQL settings.
   */
  def create(partition: Int, checkCancelled: Runnable): VectorExpression = bound match {
    case column: BoundReference => _.values(column.ordinal)
    case _ => new GeneratedExpression(bound, partition, checkCancelled)
  }
}

object CompiledExpression {
  def apply(expression: Expression, input: Seq[Attribute]): CompiledExpression =
    CompiledExpression(BindReferences.bindReference(expression, input).transformUp { case Alias(child, _) => child })

  /** Why the expression cannot be computed a batch at a time, if it cannot. */
  def obstacle(expression: Expression): Option[String] = expression.collectFirst {
    case call @ (_: InputFileName | _: InputFileBlockStart | _: InputFileBlockLength) =>
      s"${call.prettyName} must be computed while its row is read"
  }
}
