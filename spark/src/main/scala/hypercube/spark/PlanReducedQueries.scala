package hypercube.spark

import hypercube.spark.batch.{QueryReducer, SingleTaskJoinExec, SurvivorScan, SurvivorScanExec}
import hypercube.spark.rules.RecogniseMultiJoins
import hypercube.spark.scope.QueryScopes
import org.apache.spark.sql.catalyst.planning.ExtractEquiJoinKeys
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.util.UnsafeRowUtils
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.datasources.WriteFiles
import org.apache.spark.sql.execution.{SparkPlan, SparkStrategy}
import org.apache.spark.sql.hypercube.PlanInternals

/**
 * Reduces a query that is about to run, where a layout allows it, and plans it over the survivors. This happens while Spark
 * plans, since the exchanges that the query needs depend on how few rows are left.
 */
private final class PlanReducedQueries(session: SparkSession) extends SparkStrategy {
  override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
    case ReturnAnswer(root) => reduced(root).map(planLater).toSeq
    case query: ReducedQuery =>
      val overSurvivors = PlanInternals.physical(session, query.reduced.plan)
      Seq(ReducedQueryExec(query.output, overSurvivors, query.reduced.mayRaiseFalsely)(query))
    case SurvivorScan(output, rows, _, isOneTask) => Seq(SurvivorScanExec(output, rows, isOneTask))
    case ExtractEquiJoinKeys(kind, leftKeys, rightKeys, others, _, left, right, JoinHint.NONE)
        if SurvivorScan.isOneTask(plan) && leftKeys.forall(key => UnsafeRowUtils.isBinaryStable(key.dataType)) =>
      Seq(SingleTaskJoinExec(leftKeys, rightKeys, kind, others, planLater(left), planLater(right)))
    case _ => Nil
  }

  private def reduced(root: LogicalPlan): Option[LogicalPlan] = root match {
    case _: Tail => None
    case _: Command | _: WriteFiles =>
      Option
        .when(root.children.size == 1 && RecogniseMultiJoins.appliesTo(root))(root.children.head)
        .flatMap(reduced)
        .map(query => root.withNewChildren(Seq(query)))
    case query =>
      val conf = HypercubeSettings.tuning(session.sessionState.conf)
      for {
        stats <- Option
          .when(RecogniseMultiJoins.appliesTo(query) && QueryReducer.mayReduce(session, conf, query))(())
          .flatMap(_ => QueryStatsRegistry.current(session)) if stats.mayReduce
        reduced <- QueryScopes.of(session.sparkContext).inQuery { scope =>
          new QueryReducer(session, scope, conf, stats.listener).reduce(query)
        }
      } yield {
        PreparedJoins.replace(query, reduced.plan)
        ReducedQuery(query.output)(reduced, query)
      }
  }
}
