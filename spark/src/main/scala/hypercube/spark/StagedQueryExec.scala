package hypercube.spark

import scala.annotation.tailrec
import scala.jdk.CollectionConverters._

import hypercube.core.reduce.ReductionResult
import hypercube.spark.batch.{QueryReducer, ReducedPlan}
import hypercube.spark.driver.HypercubeSettings
import hypercube.spark.recognise.scans.OpenedPlan
import hypercube.spark.recognise.{OptimizerBarrier, SharedSubplan, StagedPlan, TableSnapshot}
import hypercube.spark.scope.{QueryScope, QueryScopes}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.logical.{LeafNode, LogicalPlan, Statistics}
import org.apache.spark.sql.execution.LeafExecNode
import org.apache.spark.sql.hypercube.PlanInternals

/** A query that may be run in stages. It is a leaf, since its plan is known only as they end. */
private final case class StagedQuery(output: Seq[Attribute])(val staged: StagedPlan, val written: LogicalPlan)
    extends LeafNode {
  override def computeStats(): Statistics = written.stats

  override protected def otherCopyArgs: Seq[AnyRef] = Seq(staged, written)
}

/**
 * Computes a query's stages one after another, and then the rest of it. Each is reduced against those before it.
 *
 * The query runs as it was written instead if a stage raises an error, or if its readers want so few of a stage's groups
 * that their keys alone reduce the whole plan to less than the stage would read.
 */
private final case class StagedQueryExec(output: Seq[Attribute])(@transient private val logical: StagedQuery)
    extends LeafExecNode {
  override protected def otherCopyArgs: Seq[AnyRef] = Seq(logical)

  override protected def doExecute(): RDD[InternalRow] = QueryScopes.of(sparkContext).inQuery { scope =>
    val stats = QueryStatsRegistry.current(session).getOrElse(QueryStatsRegistry.begin(session))
    val left =
      try
        stats.withBlocksToCome(QueryScopes.of(sparkContext).attempt(scope)(runStages(logical.staged.stages, _, stats)))
      catch {
        case error if ReducedQueryExec.warrantsAnotherRun(error) =>
          scope.failIfStopped()
          // Under the barrier it is not taken for the whole query, and so is not staged again.
          Right(OptimizerBarrier(logical.written))
      }
    PreparedJoins.replace(logical.written, left.fold(_.plan, identity))
    PlanInternals.physical(session, left.fold(ReducedQuery(output)(_, logical.written), identity)).execute()
  }

  /** Gives what is left to run. The first stage that is not cheap decides whether that is the whole query, reduced. */
  @tailrec private def runStages(
      stages: Seq[SharedSubplan],
      scope: QueryScope,
      stats: QueryStats): Either[ReducedPlan, LogicalPlan] = stages match {
    case stage +: later if isCheap(stage) =>
      stage.rows(stats.listener)
      runStages(later, scope, stats)
    case _ =>
      stages.headOption.flatMap(wholeIfSmaller(_, scope, stats)).toLeft {
        stages.foreach(_.rows(stats.listener))
        PlanReducedQueries.queryOf(session.sessionState.optimizer.execute(logical.staged.rest))
      }
  }

  private def isCheap(stage: SharedSubplan): Boolean = tuning.features.eager ||
    rowsRead(stage) < StagedQueryExec.CheapFraction * OpenedPlan.tablesOf(logical.written).map(_.rows).max

  /** No stage reads more of a table than passes its filters, which the reduction has sampled. */
  private def wholeIfSmaller(stage: SharedSubplan, scope: QueryScope, stats: QueryStats): Option[ReducedPlan] = {
    def isSmaller(left: ReductionResult) =
      2 * left.rows < rowsRead(stage).min(left.atoms.asScala.map(_.filteredRows).max)
    new QueryReducer(session, scope, tuning, stats.listener, isSmaller).reduce(logical.written)
  }

  private def tuning = HypercubeSettings.tuning(session.sessionState.conf)

  /** A stage that is not reduced reads all of its tables, and one that reads only earlier stages has been paid for. */
  private def rowsRead(stage: SharedSubplan): Long = stage.planned match {
    case reduced: ReducedQueryExec => reduced.survivingRows
    case _ => OpenedPlan.leavesOf(stage.optimised).flatMap(TableSnapshot.of).map(_.rows).sum
  }
}

private object StagedQueryExec {

  /** Aggregating this part of a table costs about as much as reducing the whole plan, only to compare the two. */
  private val CheapFraction = 0.02
}
