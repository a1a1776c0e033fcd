package hypercube.spark.query

import hypercube.spark.ledger.StatementLedger
import hypercube.spark.logical.GraphRounds
import hypercube.spark.planner.QueryReducer
import hypercube.spark.planner.bounds.ShuffleBound
import hypercube.spark.planner.rules.RecogniseMultiJoins
import hypercube.spark.runtime.HypercubeSettings
import hypercube.spark.runtime.scope.{QueryScope, QueryScopes}
import scala.collection.mutable

import org.apache.spark.sql.catalyst.QueryPlanningTracker
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, RowLevelWrite}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.{QueryExecution, SQLExecution, SparkPlan}

/**
 * Owns what one statement has in common, whichever thread works for it: its prepared blocks, and its one estimate.
 *
 * @param pivoted the rows that the next statement will compute again, if this one looks for a pivot's values
 */
private[spark] final class QueryOwner private (optimised: LogicalPlan, pivoted: Option[LogicalPlan]) {
  val blocks: PreparedJoins = new PreparedJoins(optimised)

  /**
   * Prepares the blocks whose inputs can be read where they lie, and bounds what else will move.
   *
   * @param keepsItsPlan whether the statement will not be reduced, whatever layout has been built since it was planned
   */
  private def tellEstimate(
      session: SparkSession,
      stats: QueryStats,
      ledger: StatementLedger,
      keepsItsPlan: Boolean,
      scope: QueryScope): Unit =
    ledger.tellOnce {
      val estimated = blocks.prepareAll(session, scope.root)
      stats.expectRounds(GraphRounds.mostIn(optimised))
      val conf = HypercubeSettings.tuning(session.sessionState.conf)
      // The layout may have gone since the plan was reduced over it.
      def isReduced(plan: LogicalPlan) = plan.exists(stats.reductionOf(_).exists(QueryReducer.isUnderWay))
      def mayReduce(plan: LogicalPlan) =
        stats.mayReduce && !(keepsItsPlan && (plan eq optimised)) &&
          (QueryReducer.mayReduce(session, conf, plan) || isReduced(plan))
      QueryStatsRegistry.aside(session) {
        val bound = new ShuffleBound(
          session,
          estimated,
          stats.reductionOf,
          mayReduce,
          stats.probesEstimatedIn(ledger),
          PreparedJoins.givesObjects(optimised))
        val plans = optimised +: pivoted.map(session.sessionState.executePlan(_).optimizedPlan).toSeq
        ledger.reckonsWith(bound.copies)
        stats.ledger.addRowsAfterJoins(bound.afterJoins(optimised, scope))
        plans.flatMap(bound.of(_, scope)).reduceOption(_ + _)
      }
    }(stats.tell())
}

private[spark] object QueryOwner {
  private val byQuery = mutable.WeakHashMap.empty[QueryExecution, QueryOwner]

  /** PySpark gives this setting a default in every context that it starts. */
  private val SetByPySpark: String = "spark.serializer.objectStreamReset"

  /** That of the SQL execution that this thread works for. */
  def current(session: SparkSession): Option[QueryOwner] = running(session).map(of)

  /**
   * Whether this thread makes a Dataset's RDD for a program. In Scala and Java that has a query of its own. PySpark takes
   * the RDD of the DataFrame's plan, outside any query.
   */
  def isReadAsRdd(session: SparkSession): Boolean =
    running(session).fold(isPython(session))(query =>
      isOptimised(query) && PreparedJoins.givesObjects(query.optimizedPlan))

  /** PySpark may also take the RDD of a plan that an action has run before. A command's plan has no columns. */
  def mayBeReadAsRdd(session: SparkSession, plan: SparkPlan): Boolean = {
    def isTheAnswer = running(session).filter(isOptimised).exists(_.optimizedPlan.outputSet == plan.outputSet)
    plan.output.nonEmpty && (isReadAsRdd(session) || isTheAnswer && isPython(session))
  }

  private def isPython(session: SparkSession): Boolean = session.sparkContext.getConf.contains(SetByPySpark)

  /**
   * Returns when a watched query's estimate has been told. A [[QueryExec]] calls this before it runs its plan. A query that
   * keeps Spark's plan has no such root, so there each step that is about to move rows does.
   */
  def awaitEstimate(session: SparkSession): Unit = for {
    stats <- QueryStatsRegistry.current(session)
    ledger = stats.ledger if !ledger.statement.exists(_.isTold)
    (execution, query) <- ledger.executions.flatMap(id => withAJoin(id).map(id -> _)).headOption
  } QueryScopes
    .of(session.sparkContext)
    .inQuery(of(query).tellEstimate(session, stats, ledger.statementOf(execution), hasNoRoot(query), _))

  /** Only a [[QueryExec]] reduces a plan. A command that is a leaf may yet plan its query. */
  private def hasNoRoot(query: QueryExecution): Boolean =
    query.tracker.phases.contains(QueryPlanningTracker.PLANNING) && query.sparkPlan.children.nonEmpty &&
      !query.sparkPlan.exists(_.isInstanceOf[QueryExec])

  private def running(session: SparkSession): Option[QueryExecution] =
    Option(session.sparkContext.getLocalProperty(SQLExecution.EXECUTION_ID_KEY))
      .flatMap(id => Option(SQLExecution.getQueryExecution(id.toLong)))

  private def isOptimised(query: QueryExecution): Boolean =
    query.tracker.phases.contains(QueryPlanningTracker.OPTIMIZATION)

  private def of(query: QueryExecution): QueryOwner = {
    val (optimised, pivoted) = (runningPart(query), PivotValues.unapply(query.analyzed))
    synchronized(byQuery.getOrElseUpdate(query, new QueryOwner(optimised, pivoted)))
  }

  private def withAJoin(execution: Long): Option[QueryExecution] =
    Option(SQLExecution.getQueryExecution(execution)).filter { query =>
      isOptimised(query) && RecogniseMultiJoins.appliesTo(runningPart(query)) && ShuffleBound.hasJoin(
        runningPart(query))
    }

  /** A DELETE, UPDATE or MERGE keeps copies of its condition that never run. Its query includes the search for files. */
  private def runningPart(query: QueryExecution): LogicalPlan = query.optimizedPlan match {
    case change: RowLevelWrite => change.query
    case plan => plan
  }
}
