package hypercube.spark.fixes

import scala.collection.mutable

import hypercube.spark.logical.PlanEquivalence
import org.apache.spark.sql.catalyst.expressions.{Alias, Attribute, Expression, NamedExpression, SubqueryExpression}
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateExpression
import org.apache.spark.sql.catalyst.plans.logical.{Aggregate, Project}

/** What an aggregate's columns compute from each group's keys and aggregate functions. */
private object AfterGrouping {
  def partsOf(groups: Aggregate): Seq[Expression] = {
    def parts(value: Expression): Seq[Expression] =
      if (isGiven(groups, value)) Nil else value +: value.children.flatMap(parts)
    groups.aggregateExpressions.flatMap(parts)
  }

  /** The same columns, from a projection over the groups. A key that is a column keeps its identity, for subqueries to read. */
  def split(groups: Aggregate): Project = {
    val gives = mutable.LinkedHashMap.empty[Any, NamedExpression]
    def overGroups(value: Expression): Expression = value match {
      case key: Attribute => gives.getOrElseUpdate(key.exprId, key)
      case _ if isGiven(groups, value) =>
        gives.getOrElseUpdate(value -> PlanEquivalence.key(value), Alias(value, "aggregate")()).toAttribute
      case subquery: SubqueryExpression if subquery.references.forall(PlanEquivalence.isKeyOf(groups, _)) =>
        subquery.references.foreach(overGroups)
        subquery
      case _ => value.mapChildren(overGroups)
    }
    val columns = groups.aggregateExpressions.map(overGroups(_).asInstanceOf[NamedExpression])
    Project(columns, groups.copy(aggregateExpressions = gives.values.toSeq))
  }

  private def isGiven(groups: Aggregate, value: Expression): Boolean = value match {
    case _: AggregateExpression => true
    case _: Alias => false
    case _ => !value.foldable && PlanEquivalence.isKeyOf(groups, value)
  }
}
