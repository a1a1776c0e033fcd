package hypercube.spark.planner.rules

import org.apache.spark.sql.catalyst.optimizer.{BuildLeft, BuildRight}
import org.apache.spark.sql.catalyst.plans.{FullOuter, LeftOuter, RightOuter}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.adaptive.QueryStageExec
import org.apache.spark.sql.execution.exchange.Exchange
import org.apache.spark.sql.execution.joins.{BroadcastNestedLoopJoinExec, CartesianProductExec}
import org.apache.spark.sql.execution.{SparkPlan, TakeOrderedAndProjectExec}

/**
 * A Cartesian product computes each input again for every partition of the other. A nested loop computes its streamed
 * input twice if it keeps the broadcast rows that have no partner. A choice, such as which rows a LIMIT keeps, could
 * fall otherwise each time, so its rows pass through a shuffle first.
 *
 * @param appliesTo which joins to mend. The join answers for those above it, and the extension of fixes for the others
 */
private[spark] final class ShuffleBeforeRereadingChoice(appliesTo: SparkPlan => Boolean) extends Rule[SparkPlan] {
  override def apply(plan: SparkPlan): SparkPlan = plan.transformUp {
    case join if ShuffleBeforeRereadingChoice.rereads(join) && appliesTo(join) =>
      join.mapChildren(rows => if (choosesInItsStage(rows)) ShuffleBeforeRereadingJoin.dealtOut(rows) else rows)
  }

  private def choosesInItsStage(rows: SparkPlan): Boolean = rows match {
    case _: Exchange => false
    case _: TakeOrderedAndProjectExec => true
    case stage: QueryStageExec => choosesInItsStage(stage.plan)
    case _ =>
      ChecksumUnrepeatableShuffles.varies(rows) || SortBeforeRandomValues.goesByPosition(rows) ||
      rows.children.exists(choosesInItsStage)
  }
}

private[spark] object ShuffleBeforeRereadingChoice {
  def rereads(join: SparkPlan): Boolean = PartialFunction.cond(join) {
    case _: CartesianProductExec => true
    case BroadcastNestedLoopJoinExec(_, _, BuildLeft, LeftOuter | FullOuter, _) => true
    case BroadcastNestedLoopJoinExec(_, _, BuildRight, RightOuter | FullOuter, _) => true
  }
}
