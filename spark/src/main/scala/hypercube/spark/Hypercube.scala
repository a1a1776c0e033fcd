package hypercube.spark

import java.util.Optional
import java.util.function.{BooleanSupplier, Consumer, LongConsumer}

import scala.jdk.CollectionConverters._
import scala.jdk.DurationConverters._
import scala.jdk.OptionConverters._

import hypercube.core.report.{BatchPlan, QueryEstimate, QueryReport}
import hypercube.core.schedule.{QueryLease, Scheduler}
import hypercube.spark.layout.LayoutCache
import hypercube.spark.ledger.RowLedger
import hypercube.spark.planner.{MeasuredSizes, QueryReducer}
import hypercube.spark.planner.rules.StageChoice
import hypercube.spark.query.{
  BatchExplainer,
  BatchLookahead,
  ExpectedQuery,
  ExplainCube,
  QueryStats,
  QueryStatsRegistry,
  QueryWeight
}
import hypercube.spark.runtime.{DriverLivenessProbes, DriverRuntime, HypercubeSettings}
import hypercube.spark.runtime.scope.{QueryScopes, ScopeHandle, SessionLocal}
import hypercube.spark.runtime.wide.WideJobStatus
import org.apache.spark.SparkContext
import org.apache.spark.sql.hypercube.PlanInternals
import org.apache.spark.sql.{classic, Dataset, SparkSession}

/** What a program beside the driver can ask of the engine. */
object Hypercube {

  /** Collects statistics for the query's blocks, and plans them. No row moves. */
  def explain(query: Dataset[_]): QueryEstimate = QueryStatsRegistry.aside(query.sparkSession) {
    ExplainCube.estimate(query.queryExecution.sparkSession, query.queryExecution.optimizedPlan)
  }

  /**
   * Says that the query's session will run it soon, as one of a batch. The first of them to run has their tables laid out
   * by the keys that they join on, and each is then reduced over that layout.
   */
  def expect(query: Dataset[_]): Unit = expect(query, hasPriority = true)

  /** A batch without priority gets a layout only where that takes none from a batch with it, such as the night. */
  def expect(query: Dataset[_], hasPriority: Boolean): ExpectedQuery = {
    val session = query.queryExecution.sparkSession
    def anew = PlanInternals.anew(query.queryExecution)
    if (HypercubeSettings.tuning(session.sessionState.conf).reduce) {
      val own = anew
      var weight = 0.0
      // This runs no job, so the plan may rest on guesses.
      val hasGuessed = session.withActive(MeasuredSizes.guessing {
        weight = QueryWeight.of(
          StageChoice.forABatch(QueryReducer.expect(session, own.queryExecution.optimizedPlan, hasPriority)))
      })
      new ExpectedQuery(session, anew, Option.unless(hasGuessed)(own), weight)
    } else new ExpectedQuery(session, anew, None, 0)
  }

  /**
   * Says whether more queries of the session's batch are to be expected while the first ones run. If so, the layout is designed
   * for those so far. Later ones count only once this is taken back, and the layout is kept if it serves them too.
   */
  def expectMore(session: classic.SparkSession, more: Boolean): Unit = QueryReducer.expectMore(session, more)

  /** Forecasts when no more will be expected. If that is soon, the first queries may wait to share their work with the others. */
  def expectRestIn(session: classic.SparkSession, forecast: java.time.Duration): Unit =
    LayoutCache.of(session.sparkContext).batchOf(session).foreach(_.expectRestIn(forecast.toScala))

  /**
   * Keeps the layouts of the session's batch apart from all others, until the result is closed and frees them. They take no
   * other's place, serve no other session, and count against no limit, so the tables must be small.
   */
  def layOutApart(session: classic.SparkSession): AutoCloseable = LayoutCache.of(session.sparkContext).setApart(session)

  /** Forgets the session's batch and its latest reports. A layout stays, for any query that it serves. */
  def release(session: SparkSession): Unit = SessionLocal.clear(session)

  /**
   * Uses the idle executors to prepare for the layout of the queries that have been expected so far. It runs small jobs, and moves
   * no row. Only speed depends on it, and it may be called again as more queries are expected.
   */
  def lookAhead(session: classic.SparkSession): Unit = session.withActive(BatchLookahead.beforeDesign(session))

  /** Designs the layout for the queries that have been expected, and starts to build it, unless their tables are small. */
  def startLayout(session: classic.SparkSession): Unit =
    session.withActive(BatchLookahead.startBuilding(session, HypercubeSettings.tuning(session.sessionState.conf)))

  /** The time so far in which the layout of the session's batch was being designed, or one of its queries waited for it. */
  def layoutWaitSeconds(session: classic.SparkSession): Double = QueryReducer.layoutWaitSeconds(session)

  /** Says what the layout of the session's batch leaves out for want of room, and how much would keep that. */
  def layoutShortfall(session: classic.SparkSession): java.util.Optional[String] =
    java.util.Optional.ofNullable(QueryReducer.layoutShortfall(session).orNull)

  /** All the tasks that Spark's scheduler has launched in this driver, for whichever session. */
  def tasksLaunched(context: SparkContext): Long = DriverRuntime.of(context).wideJobs.sparkTasks

  /** The jobs that run in lanes, and the latest that did. Spark's listeners hear of none of them. */
  def wideJobs(context: SparkContext): java.util.List[WideJobStatus] = DriverRuntime.of(context).laneProgress.jobs

  /**
   * How these queries of the session would be run as a batch. It samples their tables, and collects statistics for the
   * queries that would not be reduced. No row moves, and no layout is built or dropped.
   *
   * @param queries by name
   * @param digests by name, a text that only equal queries have in common. A query without one runs for itself
   */
  def explainBatch(
      session: classic.SparkSession,
      queries: java.util.Map[String, _ <: Dataset[_]],
      digests: java.util.Map[String, String]): BatchPlan = QueryStatsRegistry.aside(session) {
    val conf = session.sessionState.conf
    session.withActive {
      new BatchExplainer(
        session,
        queries.asScala.toSeq.sortBy(_._1).map { case (name, query) =>
          name -> StageChoice.forABatch(query.queryExecution.optimizedPlan)
        },
        digests.asScala.toMap,
        HypercubeSettings.tuning(conf),
        HypercubeSettings.isEnabled(conf),
        ExplainCube.estimate(session, _)
      ).plan()
    }
  }

  /**
   * Follows whatever this thread runs until the watch is closed. `onEstimate` hears a query's estimate before any
   * of its rows move, and again with each block that is planned later; if it throws, the query fails with that exception.
   */
  def watch(session: SparkSession, onEstimate: Consumer[QueryEstimate]): QueryStats =
    watch(session, onEstimate, Long.MaxValue, _ => ())

  /**
   * The same, with a limit on all the rows that are moved. `refuse` hears the total before the rows that would pass the
   * limit move, on any thread. It must cancel the query's jobs, and throw.
   */
  def watch(
      session: SparkSession,
      onEstimate: Consumer[QueryEstimate],
      limitRows: Long,
      refuse: LongConsumer): QueryStats =
    QueryStatsRegistry.watch(session, onEstimate, new RowLedger(Some(session.sparkContext), limitRows, refuse.accept))

  /**
   * Makes one query of all that this thread runs until the result is closed, for a program that will not run those
   * Datasets again. Closing cancels whatever still runs for the query, and deletes all its scratch files, those of
   * Spark's own shuffles included. Without this, Spark's shuffles stay for as long as their Dataset does.
   */
  def scope(session: SparkSession): ScopeHandle = QueryScopes.of(session.sparkContext).open()

  /** The driver's one scheduler. A program need not submit its queries to it, and their rounds are scheduled all the same. */
  def scheduler(context: SparkContext): Scheduler = DriverRuntime.of(context).scheduling.scheduler

  /** The local properties that make a thread's jobs and rounds those of a query which the scheduler has started. */
  def propertiesOf(context: SparkContext, lease: QueryLease): java.util.Map[String, String] =
    DriverRuntime.of(context).scheduling.propertiesOf(lease).asJava

  /** `workWaits` says whether the driver has work for which idle executors would be a stall. */
  def liveness(context: SparkContext, workWaits: BooleanSupplier): DriverLivenessProbes =
    new DriverLivenessProbes(DriverRuntime.of(context), workWaits)

  /** The report of the session's latest query that had a join, whether or not it was watched. */
  def latestReport(session: SparkSession): Optional[QueryReport] =
    QueryStatsRegistry.latest(session).map(_.report()).toJava
}
