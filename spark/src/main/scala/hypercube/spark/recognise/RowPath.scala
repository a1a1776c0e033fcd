package hypercube.spark.recognise

import org.apache.spark.sql.catalyst.expressions.{Alias, Attribute, Expression, ExprId}
import org.apache.spark.sql.catalyst.plans.{LeftExistence, LeftOuter}
import org.apache.spark.sql.catalyst.plans.logical.{Filter, Join, LogicalPlan, Project}

/**
 * The way from a leaf up to a plan, through operators that treat each of the leaf's rows by itself: filters,
 * projections, and the left sides of semi, anti and outer joins. Leaving out a row of the leaf then leaves out the rows
 * that come from it, and changes no other.
 *
 * @param filters what a row of the leaf must pass to get through, over the leaf's columns
 * @param columns for each of the plan's columns that is one of the leaf's, that column
 * @param joins those on the way, the lowest first, each with the `columns` of its left side
 */
final case class RowPath(
    leaf: LogicalPlan,
    filters: Seq[Expression],
    columns: Map[ExprId, Attribute],
    joins: Seq[(Join, Map[ExprId, Attribute])])

object RowPath {

  /** Any other operator is itself the leaf. */
  def of(plan: LogicalPlan): RowPath = plan match {
    case Filter(condition, child) if condition.deterministic =>
      val below = of(child)
      val own = FlattenedJoins.conjuncts(condition).filter { test =>
        FlattenedJoins.isPlain(test) && test.references.forall(column => below.columns.contains(column.exprId))
      }
      below.copy(filters = below.filters ++ own.map(FlattenedJoins.substitute(_, below.columns)))
    case Project(list, child) if list.forall(_.deterministic) =>
      val below = of(child)
      val passed = list.collect {
        case column: Attribute => column.exprId -> column
        case alias @ Alias(column: Attribute, _) => alias.exprId -> column
      }
      below.copy(columns = passed.flatMap { case (id, column) => below.columns.get(column.exprId).map(id -> _) }.toMap)
    case join @ Join(left, _, LeftOuter | LeftExistence(_), condition, _) if condition.forall(_.deterministic) =>
      val below = of(left)
      below.copy(joins = below.joins :+ (join -> below.columns))
    case leaf => RowPath(leaf, Nil, leaf.output.map(column => column.exprId -> column).toMap, Nil)
  }
}
