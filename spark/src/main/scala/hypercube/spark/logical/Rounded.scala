package hypercube.spark.logical

import org.apache.spark.sql.catalyst.expressions.{Expression, TaggingExpression}

/** A floating sum or product that is rounded before it enters another. It has its child's value. */
final case class Rounded(child: Expression) extends TaggingExpression {
  override def nullIntolerant: Boolean = true

  override def sql: String = child.sql

  override protected def withNewChildInternal(other: Expression): Expression = Rounded(other)
}
