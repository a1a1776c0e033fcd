package hypercube.spark.functions

import org.apache.spark.sql.catalyst.expressions.{Expression, Unevaluable}
import org.apache.spark.sql.catalyst.trees.TreePattern._
import org.apache.spark.sql.types.DataType

/**
 * A call in a HAVING or an ORDER BY whose body hands an argument to a subquery. It counts as resolved, so that Spark goes on to
 * make the arguments columns of the grouping. The body then takes its place.
 */
private final case class WaitingCall(function: SqlFunction, children: Seq[Expression], dataType: DataType)
    extends Unevaluable {
  override val nodePatterns: Seq[TreePattern] = Seq(UNRESOLVED_FUNCTION)
  override def prettyName: String = function.fullName.last
  override def nullable: Boolean = true
  override protected def flatArguments: Iterator[Any] = children.iterator
  override protected def withNewChildrenInternal(others: IndexedSeq[Expression]): Expression = copy(children = others)
}

private object WaitingCall {

  /** Spark marks a column there until it knows whether that is read before or after the grouping. */
  def mustWait(arguments: Seq[Expression]): Boolean = arguments.exists(_.containsPattern(TEMP_RESOLVED_COLUMN))
}
