package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.expressions.{Expression, TaggingExpression}

/**
 * Has its child's value, but no rule of Spark's takes it for a column or a constant. Spark takes two for the same only
 * if their labels are equal too.
 */
private final case class Opaque(child: Expression, label: Int = 0) extends TaggingExpression {
  override def foldable: Boolean = false

  override def nullIntolerant: Boolean = true

  override def sql: String = child.sql

  override protected def withNewChildInternal(other: Expression): Expression = copy(child = other)
}
