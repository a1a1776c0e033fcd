package hypercube.spark.functions

import java.util.Locale

import scala.collection.mutable

import org.apache.spark.sql.catalyst.analysis.{TempResolvedColumn, UnresolvedAttribute, UnresolvedExtractValue}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateExpression
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.types.{DataType, StructField}

/**
 * Puts one call's arguments into a function's body. A constant goes in before the body is analysed, since `rings` or a LIMIT
 * may need its value. Any other argument is a placeholder until then, so that the body's names cannot mean its columns.
 *
 * @param arguments each has its parameter's type. One is missing while a definition is being checked
 */
private[functions] final class ParameterBinding(
    function: String,
    arguments: Seq[(StructField, Option[Expression])],
    refuse: String => Nothing) {
  import ParameterBinding._

  private val standIns: Map[String, Expression] = arguments.map { case (parameter, value) =>
    lower(parameter.name) -> value
      .filter(_.foldable)
      .getOrElse(Placeholder(parameter.name, parameter.dataType, value.forall(_.nullable), NamedExpression.newExprId))
  }.toMap

  private val values: Map[Expression, Expression] =
    arguments.collect {
      case (parameter, Some(value)) if !value.foldable => standIns(lower(parameter.name)) -> value
    }.toMap

  /** The parameters that the body names without the function's name. */
  private val unqualified = mutable.Set.empty[String]
  private val used = mutable.Set.empty[Expression]

  def inParsed(plan: LogicalPlan): LogicalPlan = {
    def named(column: NamedExpression) = column match {
      case name: UnresolvedAttribute if parameterAt(name.nameParts).nonEmpty => Alias(name, name.nameParts.last)()
      case _ => column
    }
    val prepared = plan match {
      case select: Project => select.copy(projectList = select.projectList.map(named))
      case groups: Aggregate => groups.copy(aggregateExpressions = groups.aggregateExpressions.map(named))
      case outer: UnresolvedWith =>
        outer.copy(cteRelations = outer.cteRelations.map { case (name, query, depth) =>
          (name, inParsed(query).asInstanceOf[SubqueryAlias], depth)
        })
      case windows: WithWindowDefinition =>
        windows.copy(windowDefinitions = windows.windowDefinitions.transform((_, own) =>
          inParsed(own, Set.empty).asInstanceOf[WindowSpecDefinition]))
      case _ => plan
    }
    prepared.mapExpressions(inParsed(_, Set.empty)).mapChildren(inParsed)
  }

  /** Spark's temporary functions would take the column, and so make `WHERE src = src` true of every row. */
  def requireNoAmbiguity(analysed: LogicalPlan): Unit = for {
    column <- analysed.collectWithSubqueries { case step => step.children.flatMap(_.output) }.flatten
    name <- (column.name +: column.qualifier.takeRight(1)).map(lower) if unqualified(name)
  } refuse(s"$name is both a parameter and a column or table in its body, so write $function.$name for the parameter")

  /** Whether the analysis has failed where the value of a parameter is needed. */
  def lacksAConstant(mistake: String): Boolean = standIns.values.exists {
    case unknown: Placeholder =>
      mistake.contains("FOLDABLE") || mistake.contains("[BAD_ARGUMENT]") && mistake.contains(unknown.sql)
    case _ => false
  }

  def inValue(analysed: Expression): Expression = filled(analysed, depth = 0)

  def inTable(analysed: LogicalPlan): LogicalPlan = {
    for ((parameter, value) <- values if !value.deterministic) refuse(computeFirst(parameter))
    filled(analysed, depth = 0)
  }

  /** @param hidden the variables of the lambdas around it */
  private def inParsed(value: Expression, hidden: Set[String]): Expression = value match {
    case name: UnresolvedAttribute => valueAt(name.nameParts).getOrElse(name)
    case name: UnresolvedNamedLambdaVariable if !hidden(lower(name.nameParts.head)) =>
      valueAt(name.nameParts).getOrElse(name)
    case lambda: LambdaFunction =>
      lambda.copy(function = inParsed(lambda.function, hidden ++ lambda.arguments.map(own => lower(own.name))))
    case subquery: SubqueryExpression => subquery.withNewPlan(inParsed(subquery.plan))
    case _ => value.mapChildren(inParsed(_, hidden))
  }

  /** How many of a name's parts stand for a parameter. The others are its fields. */
  private def parameterAt(parts: Seq[String]): Option[Int] =
    if (parts.size > 1 && lower(parts.head) == function && standIns.contains(lower(parts(1)))) Some(2)
    else Option.when(standIns.contains(lower(parts.head)))(1)

  private def valueAt(parts: Seq[String]): Option[Expression] = parameterAt(parts).map { length =>
    val parameter = lower(parts(length - 1))
    if (length == 1) unqualified += parameter
    parts.drop(length).foldLeft(standIns(parameter))((whole, field) => UnresolvedExtractValue(whole, Literal(field)))
  }

  private def filled(plan: LogicalPlan, depth: Int): LogicalPlan =
    plan.mapExpressions(filled(_, depth)).mapChildren(filled(_, depth))

  /** @param depth the subqueries between the call and this value */
  private def filled(value: Expression, depth: Int): Expression = value match {
    case parameter: Placeholder if values.contains(parameter) => argumentFor(parameter, depth)
    case subquery: SubqueryExpression =>
      val plan = filled(subquery.plan, depth + 1)
      if (plan eq subquery.plan) subquery
      else subquery.withNewPlan(plan).withNewOuterAttrs(SubExprUtils.getOuterReferences(plan))
    // Spark would take an aggregate of nothing but the caller's columns for the caller's own.
    case total: AggregateExpression if total.references.isEmpty =>
      for (parameter <- total.collect { case own: Placeholder => own } if values.get(parameter).exists(readsRows))
        refuse(s"an aggregate in its body reads nothing but ${parameter.name}, whose argument must then be a constant")
      total.mapChildren(filled(_, depth))
    case _ => value.mapChildren(filled(_, depth))
  }

  private def argumentFor(parameter: Placeholder, depth: Int): Expression = {
    val value = values(parameter)
    if (!value.deterministic && (depth > 0 || !used.add(parameter))) refuse(computeFirst(parameter))
    if (depth == 0 || !readsRows(value)) value
    else if (depth > 1) refuse(s"a subquery within a subquery reads ${parameter.name}, which must then be a constant")
    else if (value.exists(isBeyondColumns)) refuse(computeFirst(parameter))
    else value.transformUp { case column: Attribute => OuterReference(column) }
  }

  private def computeFirst(parameter: Expression): String =
    s"make the argument for ${parameter.sql} a column first, in a subquery or a WITH"
}

private object ParameterBinding {
  private final case class Placeholder(name: String, dataType: DataType, nullable: Boolean, id: ExprId)
      extends LeafExpression
      with Unevaluable {
    override def sql: String = s"the parameter $name"
  }

  private def lower(name: String): String = name.toLowerCase(Locale.ROOT)

  private def readsRows(value: Expression): Boolean = value.references.nonEmpty || value.exists(isBeyondColumns)

  /** What cannot be handed to a subquery as its outer row's value. */
  private def isBeyondColumns(part: Expression): Boolean = part match {
    case _: AggregateExpression | _: WindowExpression | _: Generator | _: OuterReference => true
    case _: NamedLambdaVariable | _: LateralColumnAliasReference | _: TempResolvedColumn => true
    case subquery: SubqueryExpression => subquery.isCorrelated
    case _ => false
  }
}
