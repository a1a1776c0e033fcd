package hypercube.spark.query

import hypercube.spark.exec.PhysicalPlans
import hypercube.spark.layout.reduction.Survivors
import hypercube.spark.logical.{SharedSubplan, UnsharedChoices}
import hypercube.spark.logical.scans.{OpenedPlan, ScanGraph, WantedGroups}
import hypercube.spark.planner.{QueryReducer, ReducedPlan}
import hypercube.spark.planner.bounds.ShuffleBound
import hypercube.spark.runtime.{HypercubeConf, HypercubeSettings}
import hypercube.spark.runtime.codegen.InputEvaluationException
import hypercube.spark.runtime.scope.QueryScopes
import java.util.concurrent.locks.ReentrantLock

import org.apache.spark.sql.catalyst.plans.QueryPlan
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.hypercube.PlanInternals

/**
 * A query that may be reduced, with the stages that it owns. Nothing is decided until it is executed, since the exchanges
 * that it needs depend on how few rows are left.
 *
 * First the stages that read no other stage are reduced, each to the groups that its readers can need. That moves no row,
 * so the query's estimate can go by their survivors. Then the query itself is reduced. That computes the stages that it
 * joins and lays them out as tables, and a stage that reads others does the same in its turn.
 *
 * @param stages those that no query around this one reads
 * @param isCollected whether Spark would plan a LIMIT at its top as the end of a query
 */
private[query] final class StagedQuery private (
    session: SparkSession,
    val written: LogicalPlan,
    opened: LogicalPlan,
    hopedFor: Option[ScanGraph],
    stages: Seq[SharedSubplan],
    isCollected: Boolean) {
  import StagedQuery._

  private val scopes = QueryScopes.of(session.sparkContext)
  private val deciding = new ReentrantLock
  @volatile private var decided: Option[Decision] = None

  def isReduced: Boolean = decided.exists(_.survivors.nonEmpty)

  /** The plan that runs, once there is one. */
  def shown: QueryPlan[_] = decided.fold[QueryPlan[_]](written)(_.plan)

  def run[T](action: SparkPlan => T): T = {
    val Decision(plan, survivors) = decision()
    QueryOwner.awaitEstimate(session)
    survivors.fold(action(plan)) { own =>
      scopes.inQuery { scope =>
        own.useFor(scope, QueryStatsRegistry.listener(session))
        action(plan)
      }
    }
  }

  private def decision(): Decision = {
    deciding.lockInterruptibly()
    try {
      if (decided.isEmpty) decided = Some(decide())
      decided.get
    } finally deciding.unlock()
  }

  private def decide(): Decision = {
    val stats = QueryStatsRegistry.current(session)
    val reduced = stats.flatMap { own =>
      if (UnsharedChoices.holdBack(written)) own.declined(UnsharedChoices.Reason)
      if (own.listener.canTellEstimate) stages.filter(_.inputs.isEmpty).foreach(reduceAhead(_, own))
      reduce(written, opened, hopedFor, own)
    }
    val plan = reduced.fold(written)(_.plan)
    PreparedJoins.replace(written, plan)
    stats.foreach(_.reduced(written, plan))
    val physical = PlanInternals.physical(session, settled(plan), isCollected && reduced.isEmpty)
    PhysicalPlans.collectWithSubqueries(physical) { case subquery: QueryExec => subquery.query.decision() }
    Decision(physical, reduced.map(_.survivors))
  }

  private def reduceAhead(stage: SharedSubplan, stats: QueryStats): Unit = if (stage.isPending) {
    val reduced = reduce(stage.optimised, WantedGroups.of(session, stage, opened), None, stats)
    for (own <- reduced) {
      stage.runAs(settled(own.plan))(own.survivors.useFor)
      stats.reduced(stage.optimised, own.plan)
    }
  }

  /** An input that is computed for the reduction may raise an error on a row that Spark's plan would never reach. */
  private def reduce(
      plan: LogicalPlan,
      scans: => LogicalPlan,
      graph: Option[ScanGraph],
      stats: QueryStats): Option[ReducedPlan] = {
    val conf = tuning(session)
    if (!stats.mayReduce || !QueryReducer.mayReduce(session, conf, plan)) None
    else
      scopes.inQuery { scope =>
        try {
          val reduced = scopes.attempt(scope)(
            new QueryReducer(session, _, conf, stats.listener, ShuffleBound.mostRows(session)).reduce(scans, graph))
          reduced.foreach(own => stats.estimated(own.estimatedProbes))
          reduced
        } catch {
          case InputEvaluationException() =>
            stats.giveUpReducing("an input that was computed first raised an error")
            None
        }
      }
  }
}

private[query] object StagedQuery {
  private final case class Decision(plan: SparkPlan, survivors: Option[Survivors])

  /** Marks the top of a plan that has been decided, and so gets no root of its own. */
  private val Settled = TreeNodeTag[Unit]("hypercube.settled")

  /** None if no part of the plan can be reduced. */
  def of(session: SparkSession, plan: LogicalPlan, isCollected: Boolean): Option[StagedQuery] = {
    def mayReduce(part: LogicalPlan) = QueryReducer.mayReduce(session, tuning(session), part)
    def isOpen = !plan.exists(_.getTagValue(Settled).nonEmpty) && !QueryReducer.isUnderWay(plan) &&
      !PlanInternals.isObserved(plan) && QueryStatsRegistry.current(session).forall(_.mayReduce)
    val stages = claim(plan)
    lazy val hasReducibleSubquery = plan.subqueriesAll.exists(mayReduce)
    Option
      .when((mayReduce(plan) || hasReducibleSubquery) && isOpen)(OpenedPlan.of(session, plan))
      .map(opened => opened -> Option.unless(stages.nonEmpty || hasReducibleSubquery)(ScanGraph.hopedFor(opened)))
      .collect {
        case (opened, graph) if !graph.exists(_.isEmpty) =>
          PreparedJoins.withhold(plan)
          new StagedQuery(session, plan, opened, graph, stages, isCollected)
      }
  }

  /** For a plan that can have no root. Its subqueries may each have one, and must not take its stages for their own. */
  def leaveUnrooted(plan: LogicalPlan): Option[LogicalPlan] = {
    claim(plan)
    None
  }

  /** Spark plans a query before its subqueries, so the first to ask is the only one that sees all that they share. */
  private def claim(plan: LogicalPlan): Seq[SharedSubplan] = {
    UnsharedChoices.markScansIn(plan)
    SharedSubplan.allIn(plan).filter(_.claim())
  }

  private def settled(plan: LogicalPlan): LogicalPlan = {
    plan.setTagValue(Settled, ())
    plan
  }

  private def tuning(session: SparkSession): HypercubeConf = HypercubeSettings.tuning(session.sessionState.conf)
}
