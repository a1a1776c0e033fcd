package hypercube.spark.fixes

import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.expressions.{EqualTo, IsNull, Or}
import org.apache.spark.sql.catalyst.planning.ExtractSingleColumnNullAwareAntiJoin
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.execution.adaptive.LogicalQueryStageStrategy
import org.apache.spark.sql.execution.{SparkPlan, SparkStrategy}
import org.apache.spark.sql.hypercube.ExpressionInternals.withNormalFloats

/**
 * Makes NOT IN find -0.0 in a subquery that has 0.0.
 *
 * Its hash join compares bytes, and is the one join whose keys Spark does not normalise. That join is made after the
 * last of an extension's logical rules, which is why this is a strategy.
 */
private final class NormaliseKeysOfNotIn(session: SparkSession) extends SparkStrategy {
  override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
    case join @ ExtractSingleColumnNullAwareAntiJoin(Seq(left), Seq(right)) if SparkFixesExtension.appliesTo(plan) =>
      val equality = EqualTo(withNormalFloats(left), withNormalFloats(right))
      if (equality == EqualTo(left, right)) Nil
      else plannedBySpark(join.copy(condition = Some(Or(equality, IsNull(equality)))))
    case _ => Nil
  }

  /** Asks only Spark's own strategies, since an extension's would see the join a second time, and report it twice. */
  private def plannedBySpark(join: LogicalPlan): Seq[SparkPlan] = {
    val overBroadcastStage = LogicalQueryStageStrategy(join)
    if (overBroadcastStage.nonEmpty) overBroadcastStage else session.sessionState.planner.JoinSelection(join)
  }
}
