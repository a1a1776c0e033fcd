package hypercube.spark.functions

import org.apache.spark.sql.catalyst.expressions.{Expression, TaggingExpression}
import org.apache.spark.sql.catalyst.trees.TreePattern

/**
 * A function's body in the place of a call. It gives its child's value, and tells which definition that came from.
 *
 * @param label the call as it was written, which names a column
 */
private[spark] final case class ExpandedCall(child: Expression, function: Seq[String], definition: Seq[String])(
    label: String)
    extends TaggingExpression {
  override val nodePatterns: Seq[TreePattern.TreePattern] = Seq(TreePattern.SQL_SCALAR_FUNCTION)

  override lazy val canonicalized: Expression = child.canonicalized

  override def sql: String = label

  override protected def flatArguments: Iterator[Any] = Iterator(child)

  override def prettyName: String = function.last

  override protected def otherCopyArgs: Seq[AnyRef] = Seq(label)

  override protected def withNewChildInternal(other: Expression): Expression = copy(child = other)(label)
}
