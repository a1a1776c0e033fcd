package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.plans.logical.{CTERelationDef, LogicalPlan}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.CTE

/**
 * Keeps a WITH that is not inlined from reading the wrong columns of another.
 *
 * Spark remembers a definition's first plan, and goes back to it whenever it has a new filter to push. That plan still
 * reads the columns that other definitions have lost since, and matches them by position. So this rule, which runs
 * after each turn of Spark's, has it remember the present plan.
 */
private object KeepNestedReadersPruned extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan)) plan
    else
      plan.transformUpWithSubqueriesAndPruning(_.containsPattern(CTE)) {
        case cte @ CTERelationDef(present, _, Some((first, pushed)), _, _) if first.containsPattern(CTE) =>
          cte.copy(originalPlanWithPredicates = Some(present -> pushed))
      }
}
