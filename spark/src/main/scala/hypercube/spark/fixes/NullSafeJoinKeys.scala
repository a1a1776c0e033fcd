package hypercube.spark.fixes

import hypercube.spark.logical.PlanEquivalence
import org.apache.spark.sql.catalyst.expressions.{And, EqualNullSafe, EqualTo, Expression, IsNull, Or}
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.{JOIN, OR}

/**
 * Reads a join's `x = y OR x IS NULL AND y IS NULL` as the key `x <=> y`, without which it would try every pair.
 *
 * If just one side is NULL, the first is NULL and the second false. A join treats those alike only as long as nothing
 * but AND and OR lies above them.
 */
private object NullSafeJoinKeys extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan)) plan
    else
      plan.transformWithPruning(_.containsAllPatterns(JOIN, OR)) { case join: Join =>
        join.copy(condition = join.condition.map(withKeys))
      }

  private def withKeys(condition: Expression): Expression = condition match {
    case Or(EqualTo(x, y), other) if saysBothAreNull(other, x, y) => EqualNullSafe(x, y)
    case Or(other, EqualTo(x, y)) if saysBothAreNull(other, x, y) => EqualNullSafe(x, y)
    case _: And | _: Or => condition.mapChildren(withKeys)
    case _ => condition
  }

  private def saysBothAreNull(test: Expression, x: Expression, y: Expression): Boolean =
    Seq(And(IsNull(x), IsNull(y)), And(IsNull(y), IsNull(x))).exists(PlanEquivalence.holds(test, _))
}
