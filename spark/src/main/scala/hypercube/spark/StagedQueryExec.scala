package hypercube.spark

import scala.annotation.tailrec
import scala.jdk.CollectionConverters._

import hypercube.core.cost.UnitCosts
import hypercube.core.reduce.ReductionResult
import hypercube.spark.batch.{QueryReducer, ReducedPlan}
import hypercube.spark.driver.{ExecutionFigure, HypercubeSettings}
import hypercube.spark.recognise.scans.OpenedPlan
import hypercube.spark.recognise.{SharedSubplan, StagedPlan, Subplans, TableSnapshot}
import hypercube.spark.scope.{QueryScope, QueryScopes}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.logical.{LeafNode, LogicalPlan, Statistics}
import org.apache.spark.sql.execution.LeafExecNode
import org.apache.spark.sql.execution.metric.SQLMetric

/** A query that may be run in stages. It is a leaf, since its plan is known only as they end. */
private final case class StagedQuery(output: Seq[Attribute])(val staged: StagedPlan, val written: LogicalPlan)
    extends LeafNode {
  override def computeStats(): Statistics = written.stats

  override protected def otherCopyArgs: Seq[AnyRef] = Seq(staged, written)
}

/**
 * Computes a query's stages one after another, and then the rest of it. Each is reduced against those before it.
 *
 * The query is reduced as a whole instead if its readers want so few of a stage's groups that their keys alone leave less
 * than the stage would read. A stage has groups that no reader wants, so this is an [[OptimisticPlan]].
 */
private final case class StagedQueryExec(output: Seq[Attribute])(@transient private val logical: StagedQuery)
    extends LeafExecNode {
  @transient private lazy val shown =
    new OperatorMetrics(sparkContext, ExecutionFigure.OfReduction ++ ExecutionFigure.OfJoin)

  override lazy val metrics: Map[String, SQLMetric] = shown.all

  override protected def otherCopyArgs: Seq[AnyRef] = Seq(logical)

  override protected def doExecute(): RDD[InternalRow] = QueryScopes.of(sparkContext).inQuery { scope =>
    val stats = QueryStatsRegistry.current(session).getOrElse(QueryStatsRegistry.begin(session))
    shown.counted(stats.observing(shown.follow)(run(scope, stats)))
  }

  private def run(scope: QueryScope, stats: QueryStats): RDD[InternalRow] = {
    val left = OptimisticPlan.marking(stats.withBlocksToCome(runStages(logical.staged.stages, scope, stats)))
    PreparedJoins.replace(logical.written, left.fold(_.plan, identity))
    Subplans.physical(session, left.fold(ReducedQuery(output)(_, logical.written), identity)).execute()
  }

  /** Gives what is left to run. The first stage that is not cheap decides whether that is the whole query, reduced. */
  @tailrec private def runStages(
      stages: Seq[SharedSubplan],
      scope: QueryScope,
      stats: QueryStats): Either[ReducedPlan, LogicalPlan] = stages match {
    case stage +: later if isCheap(stage) =>
      stage.rows(stats.listener.moved)
      runStages(later, scope, stats)
    case _ =>
      stages.headOption.flatMap(wholeIfSmaller(_, scope, stats)).toLeft {
        stages.foreach(_.rows(stats.listener.moved))
        PlanReducedQueries.queryOf(session.sessionState.optimizer.execute(logical.staged.rest))
      }
  }

  private def isCheap(stage: SharedSubplan): Boolean = tuning.features.eager ||
    rowsRead(stage) < UnitCosts.REDUCTION_PER_AGGREGATION * OpenedPlan.tablesOf(logical.written).map(_.rows).max

  /** No stage reads more of a table than passes its filters, which the reduction has sampled. */
  private def wholeIfSmaller(stage: SharedSubplan, scope: QueryScope, stats: QueryStats): Option[ReducedPlan] = {
    def isSmaller(left: ReductionResult) =
      2 * left.rows < rowsRead(stage).min(left.atoms.asScala.map(_.filteredRows).max)
    new QueryReducer(session, scope, tuning, stats.listener, isOptimistic = true, isSmaller).reduce(logical.written)
  }

  private def tuning = HypercubeSettings.tuning(session.sessionState.conf)

  /** A stage that is not reduced reads all of its tables, and one that reads only earlier stages has been paid for. */
  private def rowsRead(stage: SharedSubplan): Long = stage.planned match {
    case reduced: ReducedQueryExec => reduced.survivingRows
    case _ => OpenedPlan.leavesOf(stage.optimised).flatMap(TableSnapshot.of).map(_.rows).sum
  }
}
