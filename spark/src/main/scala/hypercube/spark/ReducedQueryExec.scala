package hypercube.spark

import hypercube.spark.batch.ReducedPlan
import hypercube.spark.scope.QueryScopes
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.QueryPlan
import org.apache.spark.sql.catalyst.plans.logical.{LeafNode, LogicalPlan, Statistics}
import org.apache.spark.sql.execution.{LeafExecNode, SparkPlan}

/** A query that has been reduced. It is a leaf, since adaptive execution must see one plan or the other throughout. */
private final case class ReducedQuery(output: Seq[Attribute])(val reduced: ReducedPlan, val written: LogicalPlan)
    extends LeafNode {
  override def computeStats(): Statistics = written.stats

  override protected def otherCopyArgs: Seq[AnyRef] = Seq(reduced, written)
}

/** Runs a query's plan over its survivors. */
private final case class ReducedQueryExec(output: Seq[Attribute], @transient overSurvivors: SparkPlan)(
    @transient private val logical: ReducedQuery)
    extends LeafExecNode {
  override def innerChildren: Seq[QueryPlan[_]] = Seq(overSurvivors)

  override protected def stringArgs: Iterator[Any] = Iterator(output)

  override protected def otherCopyArgs: Seq[AnyRef] = Seq(logical)

  override protected def doExecute(): RDD[InternalRow] = QueryScopes.of(sparkContext).inQuery { scope =>
    val stats = QueryStatsRegistry.current(session).getOrElse(QueryStatsRegistry.begin(session))
    FirstEstimates.await(session)
    logical.reduced.survivors.useFor(scope, stats.listener)
    overSurvivors.execute()
  }
}
