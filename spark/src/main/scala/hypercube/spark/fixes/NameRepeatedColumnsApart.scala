package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.expressions.Alias
import org.apache.spark.sql.catalyst.plans.logical.{Except, Intersect, LogicalPlan, Project}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.{EXCEPT, INTERSECT}

/** Spark turns EXCEPT ALL and INTERSECT ALL into a union, which is invalid if a side has one column twice. */
private object NameRepeatedColumnsApart extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan)) plan
    else
      plan.transformUpWithSubqueriesAndPruning(_.containsAnyPattern(EXCEPT, INTERSECT)) {
        case operation @ (Except(_, _, true) | Intersect(_, _, true))
            if operation.resolved && operation.children.exists(hasRepeats) =>
          Project(operation.output, operation.mapChildren(withoutRepeats))
      }

  private def hasRepeats(side: LogicalPlan): Boolean = side.outputSet.size < side.output.size

  /** The optimiser would remove an alias that kept its column's name. */
  private def withoutRepeats(side: LogicalPlan): LogicalPlan = {
    val columns = side.output.zipWithIndex.map { case (column, place) =>
      if (side.output.indexWhere(_.exprId == column.exprId) == place) column
      else Alias(column, s"${column.name}_$place")()
    }
    Project(columns, side)
  }
}
