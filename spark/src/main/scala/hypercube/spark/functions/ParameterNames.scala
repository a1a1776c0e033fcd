package hypercube.spark.functions

import java.util.Locale

import scala.collection.mutable

import org.apache.spark.sql.catalyst.analysis._
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.trees.TreeNode
import org.apache.spark.sql.types.StructType

/**
 * Replaces the names of parameters in a parsed body, and refuses any that could also mean something else. Spark's temporary
 * functions would take the column, and so make `WHERE src = src` true of every row.
 *
 * @param standIns by each parameter's name in lower case
 */
private final class ParameterNames(function: String, standIns: Map[String, Expression], refuse: String => Nothing) {
  import ParameterNames._

  /** The parameters that the body names without the function's name, with it, and with it beside a table of that name. */
  private val unqualified, qualified, besideANamesake = mutable.Set.empty[String]

  def analysed(body: LogicalPlan, analyse: LogicalPlan => LogicalPlan): LogicalPlan = {
    val plan = analyse(bound(body, Scope(Set.empty, hasNamesake = false)).asInstanceOf[LogicalPlan])
    plan.collectWithSubqueries { case step => step.children.flatMap(_.output) }.flatten.foreach(requireNoClash)
    plan
  }

  private def requireNoClash(column: Attribute): Unit = {
    val (name, table) = (lower(column.name), column.qualifier.lastOption.map(lower))
    (name +: table.toSeq).find(unqualified).foreach(refuseUnqualified(_, "a column or table"))
    val clash = column.dataType match {
      case _ if table.contains(function) && besideANamesake(name) => Some(name)
      case fields: StructType if name == function => fields.names.map(lower).find(qualified)
      case _ => None
    }
    for (both <- clash)
      refuse(s"$function.$both is both a parameter and a part of the $function in its body, so rename one of them")
  }

  private def refuseUnqualified(name: String, other: String): Nothing =
    refuse(s"$name is both a parameter and $other in its body, so write $function.$name for the parameter")

  private def bound(node: TreeNode[_], scope: Scope): TreeNode[_] = node match {
    case name: UnresolvedAttribute => valueAt(name.nameParts, scope).getOrElse[Expression](name)
    case name: UnresolvedNamedLambdaVariable if !scope.variables(lower(name.nameParts.head)) =>
      valueAt(name.nameParts, scope).getOrElse[Expression](name)
    case lambda: LambdaFunction =>
      val inner = scope.copy(variables = scope.variables ++ lambda.arguments.map(own => lower(own.name)))
      ParsedFields.map(lambda)(bound(_, inner))
    case step: LogicalPlan =>
      val inner = Scope(Set.empty, scope.hasNamesake || readsNamesake(step))
      val declared = namesOfColumns(step)
      ParsedFields.map(withNamedColumns(step)) {
        case name if declared.exists(_ eq name) => name
        // A table in FROM cannot see its neighbours, but a lateral one is a subquery, and so an expression.
        case rows: LogicalPlan => bound(rows, scope)
        case value => bound(value, inner)
      }
    case _ => ParsedFields.map[TreeNode[_]](node)(bound(_, scope))
  }

  /** Whether the FROM clause that this operator reads has a table with the function's name. */
  private def readsNamesake(step: LogicalPlan): Boolean = step.children.exists {
    case table: SubqueryAlias => lower(table.alias) == function
    case table: UnresolvedRelation => lower(table.multipartIdentifier.last) == function
    case lateral: LateralJoin if lateral.right.plan.exists(isNamesake) => true
    case other => isNamesake(other) || readsNamesake(other)
  }

  private def isNamesake(step: LogicalPlan): Boolean = PartialFunction.cond(step) {
    case table: SubqueryAlias => lower(table.alias) == function
    case view: Generate => view.qualifier.map(lower).contains(function)
  }

  /** Where only a column can stand. */
  private def namesOfColumns(step: LogicalPlan): Seq[Expression] = step match {
    case view: Generate => view.generatorOutput
    case unpivot: Unpivot => unpivot.expressions
    case _ => Nil
  }

  /** A parameter that is selected gives its column its name. */
  private def withNamedColumns(step: LogicalPlan): LogicalPlan = {
    def named(columns: Seq[NamedExpression], keys: Seq[Expression]) = {
      requireNoAliasIsRead(columns, keys)
      columns.map {
        case name: UnresolvedAttribute if parameterAt(name.nameParts).nonEmpty => Alias(name, name.nameParts.last)()
        case column => column
      }
    }
    val prepared = step match {
      case select: Project => select.copy(projectList = named(select.projectList, Nil))
      case groups: Aggregate =>
        groups.copy(aggregateExpressions = named(groups.aggregateExpressions, groups.groupingExpressions))
      case _ => step
    }
    prepared.copyTagsFrom(step)
    prepared
  }

  /** A later column of the same SELECT may read an alias, and so may its GROUP BY. */
  private def requireNoAliasIsRead(columns: Seq[NamedExpression], keys: Seq[Expression]): Unit =
    for ((Alias(value, written), place) <- columns.zipWithIndex; name = lower(written) if standIns.contains(name)) {
      def isName(part: Any, length: Int) = PartialFunction.cond(part) { case UnresolvedAttribute(parts) =>
        parts.size == length && parameterAt(parts).contains(length) && lower(parts.last) == name
      }
      val isRead = keys.exists(isName(_, 1)) || columns.drop(place + 1).exists(_.exists(isName(_, 1)))
      if (isRead && !isName(value, 1) && !isName(value, 2)) refuseUnqualified(name, "an alias")
    }

  /** How many of a name's parts stand for a parameter. The others are its fields. */
  private def parameterAt(parts: Seq[String]): Option[Int] =
    if (parts.size > 1 && lower(parts.head) == function && standIns.contains(lower(parts(1)))) Some(2)
    else Option.when(standIns.contains(lower(parts.head)))(1)

  private def valueAt(parts: Seq[String], scope: Scope): Option[Expression] = parameterAt(parts).map { length =>
    val parameter = lower(parts(length - 1))
    (if (length == 1) unqualified else qualified) += parameter
    if (length == 2 && scope.hasNamesake) besideANamesake += parameter
    parts.drop(length).foldLeft(standIns(parameter))((whole, field) => UnresolvedExtractValue(whole, Literal(field)))
  }
}

private object ParameterNames {

  /** @param variables those of the lambdas around a name */
  private final case class Scope(variables: Set[String], hasNamesake: Boolean)

  def lower(name: String): String = name.toLowerCase(Locale.ROOT)
}
