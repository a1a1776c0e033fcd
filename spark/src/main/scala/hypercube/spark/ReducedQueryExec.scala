package hypercube.spark

import hypercube.spark.batch.ReducedPlan
import hypercube.spark.driver.ExecutionFigure
import hypercube.spark.scope.QueryScopes
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.QueryPlan
import org.apache.spark.sql.catalyst.plans.logical.{LeafNode, LogicalPlan, Statistics}
import org.apache.spark.sql.execution.{LeafExecNode, SparkPlan}
import org.apache.spark.sql.execution.metric.SQLMetric

/** A query that has been reduced. It is a leaf, since adaptive execution must see one plan or the other throughout. */
private final case class ReducedQuery(output: Seq[Attribute])(val reduced: ReducedPlan, val written: LogicalPlan)
    extends LeafNode {
  override def computeStats(): Statistics = written.stats

  override protected def otherCopyArgs: Seq[AnyRef] = Seq(reduced, written)
}

/**
 * Runs a query's plan over its survivors, which may be an [[OptimisticPlan]]. Spark's SQL tab does not draw that plan, so
 * this shows the figures of all its joins together.
 */
private final case class ReducedQueryExec(output: Seq[Attribute], @transient overSurvivors: SparkPlan)(
    @transient private val logical: ReducedQuery)
    extends LeafExecNode {
  @transient private lazy val shown =
    new OperatorMetrics(sparkContext, ExecutionFigure.OfReduction ++ ExecutionFigure.OfJoin)

  override lazy val metrics: Map[String, SQLMetric] = shown.all

  override def innerChildren: Seq[QueryPlan[_]] = Seq(overSurvivors)

  def survivingRows: Long = logical.reduced.survivors.rows

  override protected def stringArgs: Iterator[Any] = Iterator(output)

  override protected def otherCopyArgs: Seq[AnyRef] = Seq(logical)

  override protected def doExecute(): RDD[InternalRow] = QueryScopes.of(sparkContext).inQuery { scope =>
    val stats = QueryStatsRegistry.current(session).getOrElse(QueryStatsRegistry.begin(session))
    logical.reduced.survivors.useFor(scope, stats.listener)
    shown.follow(logical.reduced.progress)
    def rows = stats.observing(shown.follow)(overSurvivors.execute())
    shown.counted(if (logical.reduced.mayRaiseFalsely) OptimisticPlan.rows(rows) else rows)
  }
}
