package hypercube.spark.exec.vector.pipeline

import hypercube.spark.exec.vector.joining.{CopiedRowsExec, LastLevel, LastLevelExec, PlacedJoinExec, RecursionExec}
import hypercube.spark.layout.reduction.SurvivorScan
import hypercube.spark.ledger.QueryListener
import hypercube.spark.logical.{JoinBlock, JoinMethod}
import hypercube.spark.planner.QueryReducer
import hypercube.spark.runtime.HypercubeSettings
import org.apache.spark.sql.catalyst.SQLConfHelper
import org.apache.spark.sql.catalyst.optimizer.{BuildLeft, BuildRight, BuildSide}
import org.apache.spark.sql.catalyst.planning.{ExtractEquiJoinKeys, ExtractSingleColumnNullAwareAntiJoin}
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan, UnionLoop}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.{SparkPlan, SparkStrategy}
import org.apache.spark.sql.internal.SQLConf

/**
 * Plans the joins that have a [[JoinMethod]] and need no exchange. Spark plans the others by their hints, and also those
 * that no pipeline can run. It also plans the recursions over survivors.
 *
 * @param query gives the listener of the query that the calling thread works for
 */
final class PlanPlacedJoins(query: () => QueryListener) extends SparkStrategy with SQLConfHelper {
  override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
    case join: Join if HypercubeSettings.areVectorsEnabled(conf) =>
      JoinMethod
        .of(join)
        .filter(_.isCopied || SurvivorScan.isOneTask(join))
        .map(planned(join, _))
        .filter(PipelineTranslator.translate(_).isRight)
        .toSeq
    case loop: UnionLoop if canHold(loop) => Seq(RecursionExec(loop.output, loop)(query))
    case LastLevel(output, rows) => Seq(LastLevelExec(output, rows))
    case _ => Nil
  }

  /** Spark's own loop is needed to stop at a LIMIT, to draw anew at each level, and to plan blocks and subqueries again. */
  private def canHold(loop: UnionLoop): Boolean = {
    val rowLimit = conf.getConf(SQLConf.CTE_RECURSION_ROW_LIMIT)
    rowLimit >= 0 && rowLimit <= PlanPlacedJoins.MostHeldRows && loop.limit.isEmpty && loop.deterministic &&
    (loop.exists(_.isInstanceOf[SurvivorScan]) || isInAReducedBatch) && !loop.exists(step =>
      step.isInstanceOf[JoinBlock] || step.subqueries.nonEmpty)
  }

  private def isInAReducedBatch: Boolean = HypercubeSettings.isEnabled(conf) && HypercubeSettings.mayProbe(conf) &&
    HypercubeSettings.tuning(conf).reduce && SparkSession.getActiveSession.exists(QueryReducer.isInBatch)

  private def planned(join: Join, method: JoinMethod): PlacedJoinExec = {
    def input(side: BuildSide, rows: LogicalPlan) =
      if (method.isCopied && side == method.build) CopiedRowsExec(planLater(rows))(query) else planLater(rows)
    val (left, right) = (input(BuildLeft, join.left), input(BuildRight, join.right))
    val keyless = PlacedJoinExec(Nil, Nil, join.joinType, method.build, join.condition, left, right, isNotIn = false)
    join match {
      case ExtractEquiJoinKeys(_, leftKeys, rightKeys, rest, _, _, _, _) =>
        keyless.copy(leftKeys = leftKeys, rightKeys = rightKeys, condition = rest)
      case ExtractSingleColumnNullAwareAntiJoin(leftKeys, rightKeys) =>
        keyless.copy(leftKeys = leftKeys, rightKeys = rightKeys, condition = None, isNotIn = true)
      case _ => keyless
    }
  }
}

object PlanPlacedJoins {
  private val MostHeldRows = 2000000

  /** Whether the join will be planned here, and so with no exchange. */
  def canPlan(join: Join): Boolean =
    new PlanPlacedJoins(() => throw new IllegalStateException("This plan is never run"))(join).nonEmpty
}
