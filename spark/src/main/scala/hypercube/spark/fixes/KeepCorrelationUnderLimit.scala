package hypercube.spark.fixes

import scala.annotation.tailrec

import org.apache.spark.sql.catalyst.analysis.DeduplicateRelations
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.optimizer.{
  BooleanSimplification,
  PullOutGroupingExpressions,
  ReplaceExpressions,
  RewriteWithExpression
}
import org.apache.spark.sql.catalyst.plans.Inner
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.OUTER_REFERENCE
import org.apache.spark.sql.hypercube.PlanInternals

/**
 * Makes a correlated subquery's LIMIT count the rows that meet its conditions, in the order that it asks for.
 *
 * Spark turns such a LIMIT into `row_number()` over a group for each outer row. It finds the order and the groups only
 * in the plainest of plans, and otherwise goes on without them. This rule gives it such a plan.
 */
private object KeepCorrelationUnderLimit extends Rule[LogicalPlan] with PredicateHelper {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan) || !plan.containsPattern(OUTER_REFERENCE)) plan
    else
      plan.transformUpWithSubqueries { case node =>
        node.transformExpressions {
          case subquery: SubqueryExpression if subquery.isCorrelated && subquery.plan.exists(isCut) =>
            subquery.withNewPlan(mended(subquery.plan))
        }
      }

  private def mended(subquery: LogicalPlan): LogicalPlan = {
    val plain = simplified(subquery.transformUp { case definitions: WithCTE => inlined(definitions) }).transformUp {
      case cut if isCut(cut) => cutBeforeProjecting(cut.mapChildren(rows => grouped(pinned(rows))))
      case cut: LocalLimit => cutBeforeProjecting(cut)
    }
    val all = outerColumns(plain)
    plain.transformUp { case cut if isCut(cut) => mentioning(all)(cut) }
  }

  /**
   * Spark applies these rules before it looks for the groups. They can uncover an equality, or a condition on the outer
   * row alone, so the conditions are judged only when the rules have nothing left to change.
   */
  @tailrec private def simplified(subquery: LogicalPlan): LogicalPlan = {
    val rules = Seq(ReplaceExpressions, PullOutGroupingExpressions, RewriteWithExpression, BooleanSimplification)
    val simpler = rules.foldLeft(subquery)((plan, rule) => rule(plan))
    if (simpler.fastEquals(subquery)) subquery else simplified(simpler)
  }

  private def isCut(node: LogicalPlan): Boolean = node.isInstanceOf[GlobalLimit] || node.isInstanceOf[Offset]

  /** Spark inlines a correlated WITH definition too, but only after this rule has looked at what lies below each cut. */
  @tailrec private def inlined(scope: WithCTE): LogicalPlan = scope.cteDefs.find(outerColumns(_).nonEmpty) match {
    case None => if (scope.cteDefs.isEmpty) scope.plan else scope
    case Some(definition) =>
      val others = scope.copy(cteDefs = scope.cteDefs.filter(_.id != definition.id)).transformUpWithSubqueries {
        case reference: CTERelationRef if reference.cteId == definition.id =>
          val rows = definition.child
          val renewed = DeduplicateRelations(Join(rows, rows, Inner, None, JoinHint.NONE)).children.last
          Project(PlanInternals.asColumns(renewed.output, reference.output), renewed)
      }
      inlined(others.asInstanceOf[WithCTE])
  }

  /**
   * If every correlated condition reads only the outer row, Spark moves them all above the cut, finds no groups, and
   * drops the sort. A test of an inner column that changes nothing keeps such a condition in place, and so makes groups.
   */
  private def grouped(limited: LogicalPlan): LogicalPlan =
    if (limited.exists(_.expressions.flatMap(splitConjunctivePredicates).exists(isCorrelated))) limited
    else
      limited.transform {
        case node @ (_: Filter | _: Join) if node.inputSet.nonEmpty =>
          val never = Coalesce(Seq(Literal.FalseLiteral, IsNull(node.inputSet.head)))
          node.mapExpressions(condition =>
            if (SubExprUtils.containsOuter(condition)) Or(condition, never) else condition)
      }

  /**
   * If an operator above the cut needs another outer column, Spark repeats the rows below the cut for each of its values.
   * It groups them only by outer columns that are mentioned there, so a filter that is always true mentions the rest.
   */
  private def mentioning(columns: Seq[OuterReference])(rows: LogicalPlan): LogicalPlan = {
    val own = outerColumns(rows).map(_.exprId)
    val missing = columns.filterNot(column => own.contains(column.exprId))
    rows match {
      case _ if own.isEmpty || missing.isEmpty => rows
      case _: GlobalLimit | _: LocalLimit | _: Offset | _: Sort => rows.mapChildren(mentioning(columns))
      case _ => Filter(Coalesce(Literal.TrueLiteral +: missing.map(IsNull)), rows)
    }
  }

  private def outerColumns(plan: LogicalPlan): Seq[OuterReference] =
    plan.flatMap(_.expressions.flatMap(outerColumns)).distinctBy(_.exprId)

  private def outerColumns(value: Expression): Seq[OuterReference] =
    value.collect { case outer: OuterReference => outer }

  /** Spark looks for the sort right below the cut, but a projection lies between if a key is not among the columns. */
  private def cutBeforeProjecting(cut: LogicalPlan): LogicalPlan = cut.children.head match {
    case Project(columns, rows) if rows.exists(_.expressions.exists(SubExprUtils.containsOuter)) =>
      Project(columns, cutBeforeProjecting(cut.withNewChildren(Seq(rows))))
    case _ => cut
  }

  /**
   * Spark moves an equality with the outer row above the cut. It groups by it rightly only if one bare column equals one
   * bare outer column, which no other equality reads, nor any operator below or beside it. Any other is wrapped in a
   * `coalesce` of one argument, which Spark leaves in place and unwraps later.
   */
  private def pinned(limited: LogicalPlan): LogicalPlan = {
    val correlations = limited.flatMap(_.expressions.flatMap(splitConjunctivePredicates)).collect {
      case equality @ Equality(_, _) if isCorrelated(equality) => equality
    }
    limited.transform { case node @ (_: Filter | _: Join) =>
      val elsewhere = limited.collect { case other if !other.exists(_ eq node) => other.expressions }.flatten
      val read = (correlations ++ elsewhere).flatMap(outerColumns).map(_.exprId)
      def isGroup(column: Expression, value: Expression) = (column, value) match {
        case (_: Attribute, outer: OuterReference) => read.count(_ == outer.exprId) == 1
        case _ => false
      }
      def pin(condition: Expression): Expression = condition match {
        case both: And => both.mapChildren(pin)
        case Equality(left, right) if isCorrelated(condition) && !isGroup(left, right) && !isGroup(right, left) =>
          Coalesce(Seq(condition))
        case _ => condition
      }
      node.mapExpressions(pin)
    }
  }

  private def isCorrelated(condition: Expression): Boolean =
    condition.references.nonEmpty && SubExprUtils.containsOuter(condition)
}
