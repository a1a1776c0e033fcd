package hypercube.spark.fixes

import scala.annotation.tailrec
import scala.collection.mutable

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.trees.TreeNodeTag

/** Tells which values of a plan are computed from an expression of some kind, through any number of names and subqueries. */
private final class DerivedValues(plan: LogicalPlan, isSource: Expression => Boolean) {
  private lazy val nodes: Seq[LogicalPlan] = DerivedValues.nodesOf(plan).filter(_.resolved)

  private lazy val shared: Map[CommonExpressionId, Expression] =
    nodes.flatMap(_.expressions).flatMap(_.collect { case CommonExpressionDef(value, id) => id -> value }).toMap

  private lazy val definitions: Seq[(ExprId, Expression)] = nodes.flatMap { node =>
    val named = node.expressions.flatMap(_.collect { case alias: Alias => alias.exprId -> alias.child })
    named ++ rowsOf(node).flatMap(node.output.map(_.exprId).zip(_))
  }

  private lazy val columns: Set[ExprId] = closure(Set.empty)

  private lazy val stored: AttributeSet =
    AttributeSet(nodes.filter(node => node.children.isEmpty && rowsOf(node).isEmpty).flatMap(_.output))

  def contains(value: Expression): Boolean = isDerived(value, columns)

  /** The values of no such kind that a union or a choice has mixed into this one. */
  def othersIn(value: Expression): Seq[Expression] = {
    val seen = mutable.Set.empty[ExprId]
    def within(part: Expression): Seq[Expression] = part match {
      case _: Predicate => Nil
      case column: Attribute if !seen.add(column.exprId) => Nil
      case column: Attribute =>
        Seq(column).filter(stored.contains) ++ definitions.filter(_._1 == column.exprId).map(_._2).flatMap(within)
      case OuterReference(column) => within(column.toAttribute)
      case subquery: ScalarSubquery => subquery.plan.output.flatMap(within)
      case reference: CommonExpressionRef => shared.get(reference.id).toSeq.flatMap(within)
      case WindowExpression(function, _) => within(function)
      case ImplicitCast(cast) => within(cast.child)
      case _: LeafExpression | _: BinaryArithmetic | _: RoundBase | _: Cast => Seq(part).filterNot(contains)
      case _ => if (isSource(part)) Nil else part.children.flatMap(within)
    }
    within(value)
  }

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

private object DerivedValues {

  /** The store puts this on the rows that stand in for a subquery of a DELETE, UPDATE or MERGE. */
  private val StoredFrom: TreeNodeTag[LogicalPlan] = TreeNodeTag("hypercube.storedFrom")

  private def nodesOf(plan: LogicalPlan): Seq[LogicalPlan] = {
    val node = plan.getTagValue(StoredFrom).getOrElse(plan)
    node +: (node.children ++ node.subqueries).flatMap(nodesOf)
  }
}
