package hypercube.spark.fixes

import hypercube.spark.logical.OptimizerBarrier
import org.apache.spark.sql.catalyst.expressions.Expression
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.util.UnsafeRowUtils.isBinaryStable

/**
 * Keeps a group or a window's partition whole where its keys are equal but not the same, as 'a' and 'A' under a collation.
 *
 * Spark moves a condition on the keys below the grouping, where it takes away only some of a group's rows. It also drops a
 * DISTINCT below another, which may tell the spellings apart.
 */
private object KeepEqualKeysTogether extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan)) plan
    else {
      lazy val zerosDiffer = SignedZeros.mayShowIn(plan)
      def hasSpellings(key: Expression): Boolean =
        !key.foldable && (!isBinaryStable(key.dataType) || SignedZeros.mayBeIn(key) && zerosDiffer)
      plan.transformUpWithSubqueries {
        case OptimizerBarrier(barrier: OptimizerBarrier) => barrier
        case window: Window if window.resolved =>
          window.copy(partitionSpec = window.partitionSpec.map { key =>
            if (hasSpellings(key) && !key.isInstanceOf[Opaque]) Opaque(key) else key
          })
        case grouping if grouping.resolved && keysOf(grouping).exists(hasSpellings) => OptimizerBarrier(grouping)
      }
    }

  private def keysOf(node: LogicalPlan): Seq[Expression] = node match {
    case aggregate: Aggregate => aggregate.groupingExpressions
    case Deduplicate(keys, _) => keys
    case _: Distinct | _: SetOperation => node.output
    case _ => Nil
  }
}
