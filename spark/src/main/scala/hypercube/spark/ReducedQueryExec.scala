package hypercube.spark

import scala.util.control.NonFatal

import hypercube.core.report.JoinException
import hypercube.spark.batch.ReducedPlan
import hypercube.spark.codegen.PackedRows
import hypercube.spark.scope.{QueryScope, QueryScopes}
import org.apache.commons.lang3.exception.ExceptionUtils
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.QueryPlan
import org.apache.spark.sql.catalyst.plans.logical.{LeafNode, LogicalPlan, Statistics}
import org.apache.spark.sql.execution.{LeafExecNode, SparkPlan}
import org.apache.spark.sql.hypercube.{PlanInternals, ReplicatedRdd}

/** A query that has been reduced. It is a leaf, since adaptive execution must see one plan or the other throughout. */
private final case class ReducedQuery(output: Seq[Attribute])(val reduced: ReducedPlan, val written: LogicalPlan)
    extends LeafNode {
  override def computeStats(): Statistics = written.stats

  override protected def otherCopyArgs: Seq[AnyRef] = Seq(reduced, written)
}

/**
 * Runs a query's plan over its survivors. If that plan may raise an error that is not the query's own, its rows are stored
 * before any is given, and after an error the query runs again as it was written.
 */
private final case class ReducedQueryExec(
    output: Seq[Attribute],
    @transient overSurvivors: SparkPlan,
    isGuarded: Boolean)(@transient private val logical: ReducedQuery)
    extends LeafExecNode {
  override def innerChildren: Seq[QueryPlan[_]] = Seq(overSurvivors)

  def survivingRows: Long = logical.reduced.survivors.rows

  override protected def stringArgs: Iterator[Any] = Iterator(output)

  override protected def otherCopyArgs: Seq[AnyRef] = Seq(logical)

  override protected def doExecute(): RDD[InternalRow] = QueryScopes.of(sparkContext).inQuery { scope =>
    val stats = QueryStatsRegistry.current(session).getOrElse(QueryStatsRegistry.begin(session))
    logical.reduced.survivors.useFor(scope, stats.listener)
    if (!isGuarded) overSurvivors.execute()
    else {
      try stats.tentatively(QueryScopes.of(sparkContext).attempt(scope)(stored(_, stats)))
      catch {
        case error if ReducedQueryExec.warrantsAnotherRun(error) =>
          scope.failIfStopped()
          logInfo("A query's plan over its survivors has failed, so it runs as it was written", error)
          stats.giveUpReducing("its plan over the survivors raised an error")
          PlanInternals.physical(session, logical.written).execute()
      }
    }
  }

  private def stored(scope: QueryScope, stats: QueryStats): RDD[InternalRow] = {
    val columns = schema
    val rows =
      ReplicatedRdd.of(overSurvivors.execute().mapPartitions(PackedRows.all(_, columns)), scope.onDiscard)(_.count)
    stats.listener.moved(rows.copiedRows)
    rows.flatMap(_.rows)
  }
}

private object ReducedQueryExec {

  /** Whether the query runs again as it was written after this error. The engine's own refusals are final. */
  def warrantsAnotherRun(error: Throwable): Boolean =
    NonFatal(error) && ExceptionUtils.indexOfType(error, classOf[JoinException]) < 0
}
