package hypercube.spark.fixes

import scala.annotation.tailrec

import org.apache.spark.sql.catalyst.expressions.SubExprUtils.containsOuter
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.optimizer.BooleanSimplification
import org.apache.spark.sql.catalyst.optimizer.DecorrelateInnerQuery.canPullUpOverAgg
import org.apache.spark.sql.catalyst.plans.Inner
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.OUTER_REFERENCE

/** Rewords the steps of a correlated subquery on which Spark fails as it turns the subquery into a join. */
private object SimplifyCorrelations extends Rule[LogicalPlan] with PredicateHelper {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan) || !plan.containsPattern(OUTER_REFERENCE)) plan
    else
      plan
        .transformUpWithSubqueries {
          case join @ Join(_, _, Inner, Some(condition), _) if condition.deterministic => withEqualitiesAbove(join)
          case filter: Filter if filter.condition.deterministic => withSubqueriesBelow(filter)
        }
        .transformUpWithSubqueries { case node => node.transformExpressions(withoutColumns) }

  /** Spark prunes an EXISTS to the columns of its conditions, and overlooks one that it also gives under another qualifier. */
  private def withoutColumns: PartialFunction[Expression, Expression] = {
    case test @ Exists(Project(columns, _), _, _, _, _) if columns.forall(_.isInstanceOf[Alias]) => test
    case test: Exists if test.isCorrelated => test.withNewPlan(Project(Seq(Alias(Literal(1), "one")()), test.plan))
  }

  /** Spark takes an equality with the outer row out of an ON clause, but also leaves it there, where nothing supplies that row. */
  private def withEqualitiesAbove(join: Join): LogicalPlan = {
    val (equalities, others) =
      join.condition.map(simplified).toSeq.flatMap(splitConjunctivePredicates).partition { part =>
        containsOuter(part) && canPullUpOverAgg(part) && !SubqueryExpression.hasSubquery(part)
      }
    if (equalities.isEmpty) join else Filter(equalities.reduce(And), join.copy(condition = others.reduceOption(And)))
  }

  /** Spark does this just before, and may so find an equality, as in `NOT (a <> b)`. */
  @tailrec
  private def simplified(condition: Expression): Expression = {
    val next = BooleanSimplification(Filter(condition, OneRowRelation())).expressions.head
    if (next.fastEquals(condition)) condition else simplified(next)
  }

  /** Spark moves a condition on the outer row to the outer query, where a subquery within it cannot become a join any more. */
  private def withSubqueriesBelow(filter: Filter): LogicalPlan = {
    val nested = splitConjunctivePredicates(filter.condition).filter(containsOuter).flatMap(subqueriesOfInnerRow)
    val columns = nested.map(Alias(_, "nested")())
    val condition = filter.condition.transformDown { case value =>
      columns.find(_.child eq value).fold(value)(_.toAttribute)
    }
    if (columns.isEmpty) filter
    else Project(filter.output, Filter(condition, Project(filter.output ++ columns, filter.child)))
  }

  private def subqueriesOfInnerRow(value: Expression): Seq[Expression] = value match {
    case _: InSubquery | _: Exists | _: ScalarSubquery if value.references.nonEmpty && !containsOuter(value) =>
      Seq(value)
    case _ => value.children.flatMap(subqueriesOfInnerRow)
  }
}
