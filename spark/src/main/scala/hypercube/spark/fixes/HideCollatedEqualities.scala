package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.expressions.{Attribute, EqualTo}
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.BINARY_COMPARISON
import org.apache.spark.sql.catalyst.util.UnsafeRowUtils.isBinaryStable

/**
 * Keeps Spark from concluding that what holds for `a` holds for `b`, where `a = b` under a collation.
 *
 * The two may be 'x' and 'X', and a condition such as `ascii(a) = 120` tells them apart.
 */
private object HideCollatedEqualities extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan)) plan
    else
      plan.transformUpWithSubqueriesAndPruning(_.containsPattern(BINARY_COMPARISON)) { case node =>
        node.transformExpressionsUp {
          // Spark compares these by their collation keys, from which it concludes nothing.
          case key @ EqualTo(_: Attribute, _: Attribute) if node.isInstanceOf[Join] => key
          case equality @ EqualTo(left, right) if mayMislead(equality) => EqualTo(Opaque(left), Opaque(right))
        }
      }

  private def mayMislead(equality: EqualTo): Boolean =
    equality.resolved && !isBinaryStable(equality.left.dataType) &&
      !equality.children.exists(side => side.foldable || side.isInstanceOf[Opaque])
}
