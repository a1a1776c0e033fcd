package hypercube.spark.fixes

import hypercube.spark.logical.OptimizerBarrier
import scala.collection.mutable
import scala.util.chaining._

import org.apache.spark.sql.catalyst.expressions.{SubExprUtils, SubqueryExpression}
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.catalyst.trees.TreePattern.{CTE, EXCEPT, INTERSECT, PLAN_EXPRESSION, UNION}

/**
 * Hides the constraints of a union's branch while one of its SELECT lists has a correlated subquery. Spark notes that the column
 * equals the subquery, looks for the subquery's own columns among the union's, and fails with "key not found".
 *
 * Filters still reach the branch, and the barrier goes once the subquery has become a join.
 */
private object HideSubqueryFromUnion extends Rule[LogicalPlan] {
  private val Own = TreeNodeTag[Unit]("hides a subquery from a union")

  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!plan.containsAnyPattern(UNION, INTERSECT, EXCEPT) || !SparkFixesExtension.appliesTo(plan)) plan
    else {
      val definitions = plan.collectWithSubqueries { case cte: CTERelationDef => cte.id -> cte.child }.toMap
      val verdicts = mutable.Map.empty[Long, Boolean]
      def selectsSubquery(rows: LogicalPlan): Boolean = rows.containsAnyPattern(PLAN_EXPRESSION, CTE) && (rows match {
        case _: OptimizerBarrier => false
        case _: Project | _: Aggregate if rows.expressions.exists(SubqueryExpression.hasCorrelatedSubquery) => true
        case reader: CTERelationRef if !reader.recursive =>
          verdicts.getOrElseUpdate(reader.cteId, definitions.get(reader.cteId).exists(selectsSubquery))
        case _ => rows.children.exists(selectsSubquery)
      })
      plan.transformUpWithSubqueries {
        case Hidden(rows) if !selectsSubquery(rows) => rows
        case Filter(condition, Hidden(rows)) => Hidden(Filter(condition, rows))
        // Spark computes the last two by a union.
        case union @ (_: Union | Intersect(_, _, true) | Except(_, _, true)) =>
          union.mapChildren(branch => if (selectsSubquery(branch) && !isCorrelated(branch)) Hidden(branch) else branch)
      }
    }

  private def isCorrelated(plan: LogicalPlan): Boolean = plan.exists(_.expressions.exists(SubExprUtils.containsOuter))

  private object Hidden {
    def apply(rows: LogicalPlan): LogicalPlan = OptimizerBarrier(rows).tap(_.setTagValue(Own, ()))

    def unapply(barrier: OptimizerBarrier): Option[LogicalPlan] = barrier.getTagValue(Own).map(_ => barrier.child)
  }
}
