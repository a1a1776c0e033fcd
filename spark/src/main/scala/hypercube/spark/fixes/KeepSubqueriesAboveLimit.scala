package hypercube.spark.fixes

import hypercube.spark.recognise.OptimizerBarrier
import org.apache.spark.sql.catalyst.expressions.{ScalarSubquery, SubqueryExpression}
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.{CTE, PLAN_EXPRESSION, SORT}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.hypercube.PlanInternals

/**
 * Keeps a subquery in a SELECT list from coming between a LIMIT and its sort.
 *
 * Spark moves a projection below a LIMIT even if a subquery in it is about to become a join. The LIMIT would then count
 * the rows of that join, which are no longer sorted. What is cached is left alone, since Spark would not know it again.
 */
private final class KeepSubqueriesAboveLimit(session: SparkSession) extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan) || !plan.containsAllPatterns(PLAN_EXPRESSION, SORT)) plan
    else {
      val mayReadAWith = plan.collectWithSubqueries { case node if makesAJoin(node) && node.containsPattern(CTE) => () }
      plan.transformUpWithSubqueries {
        case cte: CTERelationDef if mayReadAWith.nonEmpty => cte.mapChildren(barred)
        case node if makesAJoin(node) => node.mapChildren(barred)
      }
    }

  private def makesAJoin(node: LogicalPlan): Boolean =
    (node.isInstanceOf[Project] || node.isInstanceOf[Aggregate]) && node.expressions.exists(_.exists {
      case scalar: ScalarSubquery => scalar.isCorrelated
      case other => other.isInstanceOf[SubqueryExpression]
    })

  /** Puts a barrier on the topmost limits. Spark could not decorrelate one that lay above an outer reference. */
  private def barred(rows: LogicalPlan): LogicalPlan = rows match {
    case _: OptimizerBarrier => rows
    case _ if !rows.containsAnyPattern(SORT, CTE) || PlanInternals.isCached(session, rows, this) => rows
    case _: GlobalLimit | _: Offset if !PlanInternals.readsOuterRows(rows) => OptimizerBarrier(rows)
    case _ => rows.mapChildren(barred)
  }
}
