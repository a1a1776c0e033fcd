package hypercube.spark.fixes

import scala.collection.mutable

import hypercube.spark.logical.OptimizerBarrier
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.OUTER_REFERENCE

/**
 * As Spark pushes a condition down, it writes a correlated subquery into each place that reads its value. It leaves the third
 * of a chain of subqueries without its outer row, and each copy may double the plan. Such a query is computed step by step.
 */
private object KeepChainedSubqueriesApart extends Rule[LogicalPlan] {
  private val LongestSafeChain: Int = 2
  private val MostCopies: Int = 8

  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!plan.containsPattern(OUTER_REFERENCE) || !SparkFixesExtension.appliesTo(plan)) plan
    else if (new Inlining().isSafeIn(plan)) plan
    else
      plan.transformUpWithSubqueries {
        case step @ (_: Project | _: Aggregate) if step.expressions.exists(SubqueryExpression.hasCorrelatedSubquery) =>
          OptimizerBarrier(step)
      }

  /** The correlated subqueries in a value, were every column in it written out. */
  private final case class Subqueries(chain: Int, copies: Int) {
    def +(other: Subqueries): Subqueries =
      Subqueries(chain.max(other.chain), (copies + other.copies).min(MostCopies + 1))

    def max(other: Subqueries): Subqueries = Subqueries(chain.max(other.chain), copies.max(other.copies))
  }

  private val NoSubqueries: Subqueries = Subqueries(0, 0)

  private final class Inlining {
    private val byId: mutable.Map[Any, Subqueries] = mutable.Map.empty[Any, Subqueries].withDefaultValue(NoSubqueries)
    private val definitions: mutable.Map[Long, Seq[Attribute]] = mutable.Map.empty

    def isSafeIn(plan: LogicalPlan): Boolean = (plan.children ++ plan.subqueries).forall(isSafeIn) && {
      plan match {
        case definition: CTERelationDef => definitions(definition.id) = definition.output
        case reader: CTERelationRef => definitions.get(reader.cteId).foreach(inherit(reader.output, _))
        case union: Union => union.children.foreach(branch => inherit(union.output, branch.output))
        case _ =>
      }
      val isPushedDown = plan.isInstanceOf[Filter] || plan.isInstanceOf[Join]
      plan.expressions.map(subqueriesIn).forall { found =>
        found.chain <= LongestSafeChain && (!isPushedDown || found.copies <= MostCopies)
      }
    }

    private def inherit(columns: Seq[Attribute], sources: Seq[Attribute]): Unit =
      for ((column, source) <- columns.zip(sources)) byId(column.exprId) = byId(column.exprId).max(byId(source.exprId))

    private def subqueriesIn(value: Expression): Subqueries = {
      def below = value.children.map(subqueriesIn).fold(NoSubqueries)(_ + _)
      value match {
        case column: Attribute => byId(column.exprId)
        case shared: CommonExpressionRef => byId(shared.id)
        case With(body, shared) =>
          for (one <- shared) byId(one.id) = subqueriesIn(one.child)
          subqueriesIn(body)
        case subquery: SubqueryExpression if subquery.isCorrelated =>
          val read = below
          Subqueries(read.chain + 1, read.copies + 1)
        case alias: Alias =>
          byId(alias.exprId) = below
          byId(alias.exprId)
        case _ => below
      }
    }
  }
}
