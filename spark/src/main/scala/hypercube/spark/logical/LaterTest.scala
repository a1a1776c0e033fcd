package hypercube.spark.logical

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Expression, Literal, Predicate, UnaryExpression}
import org.apache.spark.sql.catalyst.expressions.codegen.{CodegenContext, ExprCode}

/**
 * Tells a join of a condition that its pairs must pass further up, where it waits for another that may be its guard. It is
 * true and evaluates nothing, so it raises no error. The join may leave out any pair that the condition's bounds rule out.
 */
private[spark] final case class LaterTest(child: Expression) extends UnaryExpression with Predicate {
  override def nullable: Boolean = false

  override def eval(input: InternalRow): Any = true

  override protected def doGenCode(context: CodegenContext, result: ExprCode): ExprCode =
    Literal.TrueLiteral.genCode(context)

  override protected def withNewChildInternal(other: Expression): Expression = LaterTest(other)
}
