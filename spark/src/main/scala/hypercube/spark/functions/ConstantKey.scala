package hypercube.spark.functions

import org.apache.spark.sql.catalyst.analysis.{UnresolvedAttribute, UnresolvedHaving, UnresolvedOrdinal}
import org.apache.spark.sql.catalyst.expressions.{Alias, BaseGroupingSets, Expression, TaggingExpression}
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.trees.TreeNode

/** Keeps a ROLLUP from taking one parameter's value for its key if another parameter, or a literal, is equal to it. */
private final case class ConstantKey(child: Expression, parameter: String) extends TaggingExpression {
  override def sql: String = child.sql
  override protected def withNewChildInternal(other: Expression): Expression = copy(child = other)
}

private object ConstantKey {

  /**
   * Leaves a parameter marked only in a grouping that has it as a key. Elsewhere Spark must see the literal, whose digits decide
   * the type of a decimal, and which alone can name a field or the length of a window.
   */
  def onlyInKeys(body: LogicalPlan): LogicalPlan = within(body, Set.empty).asInstanceOf[LogicalPlan]

  private def within(node: TreeNode[_], keys: Set[String]): TreeNode[_] = node match {
    case ConstantKey(value, parameter) => if (keys(parameter)) node else value
    case step: LogicalPlan =>
      val own = keysOf(step)
      ParsedFields.map(step)(within(_, own))
    case _ => ParsedFields.map[TreeNode[_]](node)(within(_, keys))
  }

  private def keysOf(step: LogicalPlan): Set[String] = step match {
    case Aggregate(keys, columns, _, _) if keys.exists(_.isInstanceOf[BaseGroupingSets]) =>
      def meanings(key: Expression): Seq[Expression] = key match {
        case sets: BaseGroupingSets => sets.children.flatMap(meanings)
        case UnresolvedOrdinal(place) => columns.lift(place - 1).toSeq
        case UnresolvedAttribute(Seq(name)) =>
          columns.collect { case own: Alias if own.name.equalsIgnoreCase(name) => own }
        case _ => Seq(key)
      }
      val constants = keys.flatMap(meanings).filterNot(_.exists(_.isInstanceOf[UnresolvedAttribute]))
      constants.flatMap(_.collect { case key: ConstantKey => key.parameter }).toSet
    case _: UnresolvedHaving | _: WithWindowDefinition | _: Distinct | _: Sort => keysOf(step.children.head)
    case _ => Set.empty
  }
}
