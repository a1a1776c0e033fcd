package hypercube.spark

import scala.jdk.CollectionConverters._
import scala.util.control.NonFatal

import hypercube.core.reduce.ReductionResult
import hypercube.core.report.JoinException
import hypercube.spark.batch.QueryReducer
import hypercube.spark.recognise.{SharedSubplan, StagedPlan, TableSnapshot}
import hypercube.spark.recognise.scans.OpenedPlan
import hypercube.spark.rules.OptimizerBarrier
import hypercube.spark.scope.{QueryScope, QueryScopes}
import org.apache.commons.lang3.exception.ExceptionUtils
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
    val plan =
      try stats.withBlocksToCome(QueryScopes.of(sparkContext).attempt(scope)(afterStages(_, stats)))
      catch {
        case NonFatal(error) if ExceptionUtils.indexOfType(error, classOf[JoinException]) < 0 =>
          scope.failIfStopped()
          // Under the barrier it is not taken for the whole query, and so is not staged again.
          OptimizerBarrier(logical.written)
      }
    PreparedJoins.replace(logical.written, plan)
    PlanInternals.physical(session, plan).execute()
  }

  /** What is left to run. */
  private def afterStages(scope: QueryScope, stats: QueryStats): LogicalPlan = {
    val conf = HypercubeSettings.tuning(session.sessionState.conf)
    val largest = OpenedPlan.tablesOf(logical.written).map(_.rows).max
    def store(stage: SharedSubplan) = stage.rows(stats.listener.moved)
    def isCheap(stage: SharedSubplan) = conf.features.eager || rowsRead(stage) < StagedQueryExec.CheapFraction * largest

    val costly = logical.staged.stages.to(LazyList).dropWhile(stage => isCheap(stage) && { store(stage); true })
    val whole = costly.headOption.flatMap { stage =>
      def isLess(left: ReductionResult) =
        2 * left.rows < rowsRead(stage).min(left.atoms.asScala.map(_.filteredRows).max)
      new QueryReducer(session, scope, conf, stats.listener, isLess).reduce(logical.written)
    }
    whole.map(ReducedQuery(output)(_, logical.written)).getOrElse {
      costly.foreach(store)
      PlanReducedQueries.queryOf(session.sessionState.optimizer.execute(logical.staged.rest))
    }
  }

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
