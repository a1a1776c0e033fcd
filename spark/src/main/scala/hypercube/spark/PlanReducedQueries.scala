package hypercube.spark

import hypercube.spark.batch.{QueryReducer, ReducedPlan, SurvivorScan, SurvivorScanExec}
import hypercube.spark.codegen.InputEvaluationException
import hypercube.spark.driver.{HypercubeConf, HypercubeSettings}
import hypercube.spark.recognise.RepeatedChoices
import hypercube.spark.rules.RecogniseMultiJoins
import hypercube.spark.scope.QueryScopes
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.datasources.WriteFiles
import org.apache.spark.sql.execution.{CoalesceExec, SparkPlan, SparkStrategy, UnionExec}
import org.apache.spark.sql.hypercube.PlanInternals

/**
 * Reduces a query that is about to run, where a layout allows it, and plans it over the survivors. This happens while Spark
 * plans, since the exchanges that the query needs depend on how few rows are left.
 */
private final class PlanReducedQueries(session: SparkSession) extends SparkStrategy {
  override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
    case ReturnAnswer(root) => reduced(root).map(planLater).toSeq
    case query: ReducedQuery =>
      Seq(ReducedQueryExec(query.output, PlanInternals.physical(session, query.reduced.plan))(query))
    case scan: SurvivorScan => Seq(SurvivorScanExec(scan.output, scan.rows, scan.partitioning))
    case union: Union if SurvivorScan.isOneTask(union) => Seq(CoalesceExec(1, UnionExec(union.children.map(planLater))))
    case _ => Nil
  }

  private def reduced(root: LogicalPlan): Option[LogicalPlan] = root match {
    case _: Tail => None
    case _ if PlanReducedQueries.consumesRows(root) =>
      Option
        .when(root.children.size == 1 && RecogniseMultiJoins.appliesTo(root))(root.children.head)
        .flatMap(reduced)
        .map(query => root.withNewChildren(Seq(query)))
    case query =>
      val conf = HypercubeSettings.tuning(session.sessionState.conf)
      def mayReduce(part: LogicalPlan) = QueryReducer.mayReduce(session, conf, part)
      def isReducible = mayReduce(query) || query.subqueriesAll.exists(mayReduce) && !QueryReducer.isUnderWay(query)
      Option
        .when(RecogniseMultiJoins.appliesTo(query) && isReducible)(())
        .flatMap(_ => QueryStatsRegistry.current(session))
        .filter(_.mayReduce)
        .flatMap { stats =>
          if (RepeatedChoices.existIn(query)) {
            // This also holds back its subqueries and its blocks' inputs, which are planned later and see only one copy.
            stats.giveUpReducing("the query may make one arbitrary choice, or round one floating sum, in two places")
            None
          } else if (mayReduce(query)) {
            PreparedJoins.withhold(query)
            val reduced = reduce(query, conf, stats)
            PreparedJoins.replace(query, reduced.fold(query)(_.plan))
            stats.reduced(query, reduced.fold(query)(_.plan))
            reduced.map(ReducedQuery(query.output)(_, query))
          } else None
        }
  }

  /** An input that is computed for the reduction may raise an error on a row that Spark's plan would never reach. */
  private def reduce(query: LogicalPlan, conf: HypercubeConf, stats: QueryStats): Option[ReducedPlan] = {
    val scopes = QueryScopes.of(session.sparkContext)
    scopes.inQuery { scope =>
      try scopes.attempt(scope)(new QueryReducer(session, _, conf, stats.listener).reduce(query))
      catch {
        case InputEvaluationException() =>
          stats.giveUpReducing("an input that was computed first raised an error")
          None
      }
    }
  }
}

private object PlanReducedQueries {

  /** A command that writes the rows, or a step that makes objects of them, stays outside the reduced query. */
  private def consumesRows(step: LogicalPlan): Boolean = step match {
    case _: Command | _: WriteFiles => true
    case _ => step.children.nonEmpty && !PlanInternals.holdsNoJvmObjects(step)
  }
}
