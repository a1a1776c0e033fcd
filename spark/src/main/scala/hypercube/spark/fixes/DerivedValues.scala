package hypercube.spark.fixes

import scala.annotation.tailrec

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical._

/** Tells which values of a plan are computed from an expression of some kind, through any number of names and subqueries. */
private final class DerivedValues(plan: LogicalPlan, isSource: Expression => Boolean) {
  private lazy val nodes: Seq[LogicalPlan] = plan.collectWithSubqueries { case node if node.resolved => node }

  private lazy val shared: Map[CommonExpressionId, Expression] =
    nodes.flatMap(_.expressions).flatMap(_.collect { case CommonExpressionDef(value, id) => id -> value }).toMap

  private lazy val definitions: Seq[(ExprId, Expression)] = nodes.flatMap { node =>
    val named = node.expressions.flatMap(_.collect { case alias: Alias => alias.exprId -> alias.child })
    named ++ rowsOf(node).flatMap(node.output.map(_.exprId).zip(_))
  }

  private lazy val columns: Set[ExprId] = closure(Set.empty)

  def contains(value: Expression): Boolean = isDerived(value, columns)

  private def rowsOf(node: LogicalPlan): Seq[Seq[Expression]] = node match {
    case _: UnionBase => node.children.map(_.output)
    case expand: Expand => expand.projections
    case generate: Generate => Seq(generate.requiredChildOutput.padTo(node.output.size, generate.generator))
    case reader: CTERelationRef => nodes.collect { case cte: CTERelationDef if cte.id == reader.cteId => cte.output }
    case _ => Nil
  }

  @tailrec private def closure(known: Set[ExprId]): Set[ExprId] = {
    val more = definitions.collect { case (column, value) if !known(column) && isDerived(value, known) => column }
    if (more.isEmpty) known else closure(known ++ more)
  }

  private def isDerived(value: Expression, known: Set[ExprId]): Boolean = value match {
    case _: Predicate => false
    case column: Attribute => known(column.exprId)
    case OuterReference(column) => known(column.exprId)
    case subquery: ScalarSubquery => subquery.plan.output.exists(isDerived(_, known))
    case reference: CommonExpressionRef => shared.get(reference.id).exists(isDerived(_, known))
    case WindowExpression(function, _) => isDerived(function, known)
    case _ => isSource(value) || value.children.exists(isDerived(_, known))
  }
}
