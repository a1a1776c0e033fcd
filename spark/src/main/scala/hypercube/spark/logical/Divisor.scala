package hypercube.spark.logical

import org.apache.spark.sql.catalyst.expressions.{Expression, TaggingExpression}

/** A term by which a condition divides. It has its child's value, and a bound on it holds only if that is positive. */
private[spark] final case class Divisor(child: Expression) extends TaggingExpression {
  override protected def withNewChildInternal(other: Expression): Expression = Divisor(other)
}
