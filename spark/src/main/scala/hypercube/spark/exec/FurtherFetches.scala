package hypercube.spark.exec

import hypercube.spark.ledger.Work
import hypercube.spark.planner.rules.ShuffleBeforeRereadingChoice.rereads
import hypercube.spark.query.{CountOtherRows, QueryStatsRegistry}
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.adaptive.ShuffleQueryStageExec
import org.apache.spark.sql.execution.joins.{BroadcastNestedLoopJoinExec, CartesianProductExec}

/** What a join that reads an input several times fetches from the shuffles below it, beyond one reading of each input. */
private[exec] object FurtherFetches {
  def charge(join: SparkPlan): Unit = for (watch <- QueryStatsRegistry.current(join.session)) {
    val (rows, bytes) = (of(join, CountOtherRows.rows), of(join, CountOtherRows.remoteBytes(_, join.session)))
    watch.ledger.grantOrFail(Work.Shuffle(join.id, feedsAJoin = false), rows, bytes)
  }

  /** An operator builds its RDD only once, so asking for it again runs nothing. */
  private def of(join: SparkPlan, size: ShuffleQueryStageExec => Long): Long = {
    def fetched(plan: SparkPlan): Long = plan match {
      case stage: ShuffleQueryStageExec => size(stage)
      case CartesianProductExec(one, other, _) =>
        fetched(one) * other.execute().getNumPartitions + fetched(other) * one.execute().getNumPartitions
      case loop: BroadcastNestedLoopJoinExec if rereads(loop) => 2 * loop.children.map(fetched).sum
      case _ => plan.children.map(fetched).sum
    }
    (fetched(join) - join.children.map(fetched).sum).max(0)
  }
}
