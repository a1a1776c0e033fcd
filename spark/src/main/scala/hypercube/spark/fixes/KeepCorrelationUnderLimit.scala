package hypercube.spark.fixes

import hypercube.spark.rules.RecogniseMultiJoins
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.OUTER_REFERENCE

/**
 * Makes a correlated subquery's LIMIT count the rows that meet its conditions, in the order that it asks for.
 *
 * Spark turns such a LIMIT into `row_number()` over a group for each outer row. It finds the order and the groups only
 * in the plainest of plans, and otherwise goes on without them. This rule gives it such a plan.
 */
private object KeepCorrelationUnderLimit extends Rule[LogicalPlan] with PredicateHelper {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!RecogniseMultiJoins.appliesTo(plan) || !plan.containsPattern(OUTER_REFERENCE)) plan
    else
      plan.transformUpWithSubqueries {
        case cut @ (_: GlobalLimit | _: Offset) => cutBeforeProjecting(cut.mapChildren(pinned))
        case cut: LocalLimit => cutBeforeProjecting(cut)
      }

  /** Spark looks for the sort right below the cut, but a projection lies between if a key is not among the columns. */
  private def cutBeforeProjecting(cut: LogicalPlan): LogicalPlan = cut.children.head match {
    case Project(columns, rows) if rows.exists(_.expressions.exists(SubExprUtils.containsOuter)) =>
      Project(columns, cutBeforeProjecting(cut.withNewChildren(Seq(rows))))
    case _ => cut
  }

  /**
   * Spark moves an equality with the outer row above the cut, but groups by it only if one bare column equals one bare
   * outer column. Any other is wrapped in a `coalesce` of one argument, which Spark leaves in place and unwraps later.
   */
  private def pinned(limited: LogicalPlan): LogicalPlan = {
    val correlations = limited.flatMap(_.expressions.flatMap(splitConjunctivePredicates)).collect {
      case equality @ Equality(_, _) if isCorrelated(equality) => equality
    }
    val compared = correlations.flatMap(_.collect { case outer: OuterReference => outer.exprId })
    def isGroup(column: Expression, value: Expression) = (column, value) match {
      case (_: Attribute, outer: OuterReference) => compared.count(_ == outer.exprId) == 1
      case _ => false
    }
    def pin(condition: Expression): Expression = condition match {
      case both: And => both.mapChildren(pin)
      case Equality(left, right) if isCorrelated(condition) && !isGroup(left, right) && !isGroup(right, left) =>
        Coalesce(Seq(condition))
      case _ => condition
    }
    limited.transform { case node @ (_: Filter | _: Join) => node.mapExpressions(pin) }
  }

  private def isCorrelated(condition: Expression): Boolean =
    condition.references.nonEmpty && SubExprUtils.containsOuter(condition)
}
