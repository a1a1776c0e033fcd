package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.BINARY_COMPARISON
import org.apache.spark.sql.catalyst.util.UnsafeRowUtils.isBinaryStable

/**
 * Keeps Spark from concluding that what holds for `a` holds for `b`, where `a = b` although the two differ.
 *
 * Under a collation they may be 'x' and 'X', and a condition such as `ascii(a) = 120` tells them apart. They may also
 * be 0.0 and -0.0, but few queries can tell those apart, and the others keep the filters that Spark infers.
 */
private object HideMisleadingEqualities extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan)) plan
    else {
      lazy val zerosDiffer = SignedZeros.mayShowIn(plan)
      plan.transformUpWithSubqueriesAndPruning(_.containsPattern(BINARY_COMPARISON)) { case node =>
        node.transformExpressionsUp {
          case equality @ EqualTo(left, right) if equality.resolved && !left.isInstanceOf[Opaque] =>
            val mayMislead = isCollated(equality, node) || mayEquateZeros(equality) && zerosDiffer
            if (mayMislead) EqualTo(Opaque(left), Opaque(right)) else equality
        }
      }
    }

  private def isCollated(equality: EqualTo, node: LogicalPlan): Boolean = equality match {
    // Spark compares these by their collation keys, from which it concludes nothing.
    case EqualTo(_: Attribute, _: Attribute) if node.isInstanceOf[Join] => false
    case _ => !isBinaryStable(equality.left.dataType) && !equality.children.exists(_.foldable)
  }

  private def mayEquateZeros(equality: EqualTo): Boolean = SignedZeros.mayBeIn(equality.left) && !equality.foldable
}
