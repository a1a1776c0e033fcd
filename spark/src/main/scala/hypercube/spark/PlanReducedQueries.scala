package hypercube.spark

import hypercube.spark.batch.{QueryReducer, ReducedPlan, SingleTaskJoinExec, SurvivorScan, SurvivorScanExec}
import hypercube.spark.codegen.InputEvaluationException
import hypercube.spark.driver.{HypercubeConf, HypercubeSettings}
import hypercube.spark.recognise.scans.OpenedPlan
import hypercube.spark.recognise.{ComparedAggregates, Materialized, RepeatedChoices, StagedPlan}
import hypercube.spark.rules.RecogniseMultiJoins
import hypercube.spark.scope.QueryScopes
import org.apache.spark.sql.catalyst.planning.ExtractEquiJoinKeys
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.util.UnsafeRowUtils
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
    case ReturnAnswer(root) => reduced(root, root).map(planLater).toSeq
    case query: ReducedQuery =>
      val overSurvivors = PlanInternals.physical(session, query.reduced.plan)
      Seq(ReducedQueryExec(query.output, overSurvivors, query.reduced.mayRaiseFalsely)(query))
    case query: StagedQuery => Seq(StagedQueryExec(query.output)(query))
    case scan: SurvivorScan => Seq(SurvivorScanExec(scan.output, scan.rows, scan.partitioning))
    case union: Union if SurvivorScan.isOneTask(union) => Seq(CoalesceExec(1, UnionExec(union.children.map(planLater))))
    case ExtractEquiJoinKeys(kind, leftKeys, rightKeys, others, _, left, right, JoinHint.NONE)
        if SurvivorScan.isOneTask(plan) && others.forall(_.deterministic) &&
          leftKeys.forall(key => UnsafeRowUtils.isBinaryStable(key.dataType)) =>
      Seq(SingleTaskJoinExec(leftKeys, rightKeys, kind, others, planLater(left), planLater(right)))
    case _ => Nil
  }

  /** @param whole the plan that Spark has asked for, of which `root` is a part */
  private def reduced(root: LogicalPlan, whole: LogicalPlan): Option[LogicalPlan] = root match {
    case _: Tail => None
    case _ if PlanReducedQueries.consumesRows(root) =>
      Option
        .when(root.children.size == 1 && RecogniseMultiJoins.appliesTo(root))(root.children.head)
        .flatMap(reduced(_, whole))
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
          val stages = Option.when(mayReduce(query))(query).flatMap(staged(_, whole))
          if (stages.isDefined) {
            PreparedJoins.withhold(query)
            stages
          } else if (RepeatedChoices.existIn(query)) {
            // This also holds back its subqueries and its blocks' inputs, which are planned later and see only one copy.
            stats.giveUpReducing("the query may make one arbitrary choice, or round one floating sum, in two places")
            None
          } else if (mayReduce(query)) {
            PreparedJoins.withhold(query)
            val reduced = stats.withBlocksToCome(reduce(query, conf, stats))
            PreparedJoins.replace(query, reduced.fold(query)(_.plan))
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

  /**
   * The optimiser has made each copy of a GROUP BY different, so the stages are cut from the query as it was analysed. One
   * that stores an arbitrary choice is left whole, since that choice must be made once.
   */
  private def staged(query: LogicalPlan, whole: LogicalPlan): Option[LogicalPlan] = for {
    _ <- Option.when(
      ComparedAggregates.existIn(query) && !OpenedPlan.leavesOf(query).exists(_.isInstanceOf[Materialized]))(())
    analysed <- PlanInternals.beforeOptimising(session, whole)
    plan <- StagedPlan.of(session, analysed) if !RepeatedChoices.existIn(plan.rest)
  } yield StagedQuery(query.output)(plan, query)
}

private object PlanReducedQueries {

  /** The rows that a command writes or that become objects, or else the plan itself. */
  def queryOf(root: LogicalPlan): LogicalPlan = if (consumesRows(root)) queryOf(root.children.head) else root

  /** Such a step stays outside the reduced query, whose rows may have to be stored. */
  private def consumesRows(step: LogicalPlan): Boolean = step match {
    case _: Command | _: WriteFiles => true
    case _ => step.children.nonEmpty && !PlanInternals.holdsNoJvmObjects(step)
  }
}
