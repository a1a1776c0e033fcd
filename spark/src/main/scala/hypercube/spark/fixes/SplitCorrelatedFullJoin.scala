package hypercube.spark.fixes

import hypercube.spark.logical.{Repeatability, SubplanCopy}
import org.apache.spark.sql.catalyst.analysis.DeduplicateRelations
import org.apache.spark.sql.catalyst.expressions.{Alias, Literal, SubExprUtils}
import org.apache.spark.sql.catalyst.plans.{FullOuter, Inner, LeftAnti, LeftOuter}
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.{CTE, OUTER_REFERENCE}

/**
 * Keeps the unmatched rows of a FULL JOIN whose ON clause reads a subquery's outer row. Spark gives each side its own copy of
 * that row, and then wants both to equal it, which a side that is all NULL does not. It is right about the join's two halves.
 */
private object SplitCorrelatedFullJoin extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan) || !plan.containsPattern(OUTER_REFERENCE)) plan
    else
      plan.transformUpWithSubqueries {
        case join @ Join(left, right, FullOuter, Some(condition), _) if SubExprUtils.containsOuter(condition) =>
          val half = join.copy(left = choosingOnce(left), right = choosingOnce(right), joinType = LeftOuter)
          val copy = DeduplicateRelations(Join(half, half, Inner, None, JoinHint.NONE)).children.last.asInstanceOf[Join]
          val nulls = left.output.map(column => Alias(Literal(null, column.dataType), column.name)())
          val unmatched = Join(copy.right, copy.left, LeftAnti, copy.condition, JoinHint.NONE)
          Union(half, Project(nulls ++ unmatched.output, unmatched))
      }

  private def choosingOnce(side: LogicalPlan): LogicalPlan =
    if (Repeatability.makesAChoice(side) || side.containsPattern(CTE)) SubplanCopy(side)(new Object) else side
}
