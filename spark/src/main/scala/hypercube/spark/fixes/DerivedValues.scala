package hypercube.spark.fixes

import scala.annotation.tailrec
import scala.collection.mutable

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.{ApproximatePercentile, MaxMinBy}
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.types.{Decimal, DecimalType}

/** Tells which values of a plan are computed from an expression of some kind, through any number of names and subqueries. */
private final class DerivedValues(plan: LogicalPlan, isSource: Expression => Boolean) {
  import DerivedValues._

  private lazy val nodes: Seq[LogicalPlan] = nodesOf(plan).filter(_.resolved)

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

  /** The decimal places of the values of no such kind that a union or a choice has mixed into this one. */
  def placesOfOthersIn(value: Expression): Set[Int] = {
    val known = mutable.Map.empty[(ExprId, Boolean), Set[Int]]
    def within(part: Expression, isOperand: Boolean): Set[Int] = {
      def inAll(parts: Iterable[Expression]): Set[Int] = parts.flatMap(within(_, isOperand)).toSet
      part match {
        case _: Predicate => Set.empty
        // What goes into a struct, an array or a lambda need not come out of it, so below arithmetic it does not count.
        case _ if isOperand && (!isDecimal(part) || part.isInstanceOf[HigherOrderFunction]) => Set.empty
        case column: Attribute =>
          val key = (column.exprId, isOperand)
          if (!known.contains(key)) {
            // A union's column is among its own definitions.
            known(key) = Set.empty
            known(key) = inAll(definitions.filter(_._1 == column.exprId).map(_._2)) ++
              Option.when(stored.contains(column))(placesOf(column))
          }
          known(key)
        case OuterReference(column) => within(column.toAttribute, isOperand)
        case subquery: ScalarSubquery => inAll(subquery.plan.output)
        case reference: CommonExpressionRef => inAll(shared.get(reference.id))
        case ImplicitCast(cast) => within(cast.child, isOperand)
        case _ if isSource(part) => Set.empty
        case _: LeafExpression | _: BinaryArithmetic | _: RoundBase | _: Cast if !contains(part) => Set(placesOf(part))
        case _: BinaryArithmetic | _: RoundBase | _: Cast =>
          val mixed = part.children.filter(contains).map(within(_, isOperand = true))
          if (mixed.exists(_.isEmpty)) Set.empty else mixed.flatten.map(_.min(placesOf(part))).toSet
        case _ if isDecimal(part) && !part.children.exists(isDecimal) && !contains(part) => Set(placesOf(part))
        case _ => inAll(ingredientsOf(part))
      }
    }
    within(value, isOperand = false)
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
    case _ => isSource(value) || ingredientsOf(value).exists(isDerived(_, known))
  }
}

private object DerivedValues {

  /** The store puts this on the rows that stand in for a subquery of a DELETE, UPDATE or MERGE. */
  private val StoredFrom: TreeNodeTag[LogicalPlan] = TreeNodeTag("hypercube.storedFrom")

  /** The arguments, without those that only say which value is taken. */
  private def ingredientsOf(value: Expression): Seq[Expression] = value match {
    case _: WindowExpression | _: MaxMinBy | _: ApproximatePercentile | _: GetMapValue | _: ElementAt =>
      value.children.take(1)
    case _ => value.children
  }

  private def isDecimal(value: Expression): Boolean = value.dataType.isInstanceOf[DecimalType]

  /** A constant's trailing zeros do not count. */
  private def placesOf(value: Expression): Int = MixedOperands.elementType(value.dataType) match {
    case own: DecimalType =>
      ExactComparisons.constant(value).fold(own.scale) {
        case Literal(number: Decimal, _) => number.toJavaBigDecimal.stripTrailingZeros.scale
        case Literal(null, _) => 0
        case _ => own.scale
      }
    case _ => 0
  }

  private def nodesOf(plan: LogicalPlan): Seq[LogicalPlan] = {
    val node = plan.getTagValue(StoredFrom).getOrElse(plan)
    node +: (node.children ++ node.subqueries).flatMap(nodesOf)
  }
}
