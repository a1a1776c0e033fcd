package hypercube.spark.fixes

import hypercube.spark.logical.OptimizerBarrier
import org.apache.spark.sql.catalyst.expressions.SubqueryExpression
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.{PLAN_EXPRESSION, UNION}

/**
 * Keeps a SELECT list that has a correlated subquery above a UNION ALL. Spark would copy it into each branch, look for the
 * subquery's own columns among the branch's, and fail with "key not found".
 *
 * That is the first step of each round of the optimiser. So this rule runs before the first round, and at the end of each.
 */
private object KeepSubqueryAboveUnion extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!plan.containsAllPatterns(PLAN_EXPRESSION, UNION) || !SparkFixesExtension.appliesTo(plan)) plan
    else {
      val definitions = plan.collectWithSubqueries { case cte: CTERelationDef => cte.id -> cte.child }.toMap
      def becomesUnion(rows: LogicalPlan): Boolean = rows match {
        case _: Union => true
        case _: SubqueryAlias | _: View | _: ResolvedHint | _: WithCTE => becomesUnion(rows.children.last)
        case Project(_, child) => rows.output.map(_.exprId) == child.output.map(_.exprId) && becomesUnion(child)
        case reader: CTERelationRef => !reader.recursive && definitions.get(reader.cteId).exists(becomesUnion)
        case _ => false
      }
      plan.transformUpWithSubqueries {
        case Project(values, rows) if values.exists(SubqueryExpression.hasCorrelatedSubquery) && becomesUnion(rows) =>
          Project(values, OptimizerBarrier(rows))
      }
    }
}
