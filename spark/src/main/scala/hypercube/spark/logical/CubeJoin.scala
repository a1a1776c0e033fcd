package hypercube.spark.logical

import org.apache.spark.sql.catalyst.expressions.{Alias, Attribute}
import org.apache.spark.sql.catalyst.plans.QueryPlan
import org.apache.spark.sql.catalyst.plans.logical.{LeafNode, LogicalPlan, Project, Statistics}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.QueryExecution
import org.apache.spark.sql.hypercube.PlanInternals
import org.apache.spark.sql.internal.SQLConf

/**
 * A block of inner joins. It is a leaf, since its inputs are planned when it runs and knows what it wants of them.
 *
 * @param written Spark's own joins, with the same columns in the same order
 */
final case class CubeJoin(output: Seq[Attribute], block: MultiJoin, totals: Option[GroupedOutput])(
    val written: LogicalPlan)
    extends LeafNode
    with JoinBlock
    with HiddenFileScans {

  /**
   * What runs instead if a key or a filter raises an error on some row of an input. Spark has inferred its filters
   * once, and a second time might push one on that very key down to the row. A column that may fail is computed
   * after the joins, so that it does not matter which side Spark broadcasts.
   */
  def fallback(session: SparkSession, leaveToSpark: LogicalPlan => LogicalPlan): QueryExecution = {
    val settings = session.sessionState.conf.clone()
    settings.setConf(SQLConf.CONSTRAINT_PROPAGATION_ENABLED, false)
    val split = DeferredColumns.of(leaveToSpark(written))
    val execution = PlanInternals.resume(session, split.over(split.rows, written.output))
    SQLConf.withExistingConf(settings)(execution.assertOptimized())
    execution
  }

  /** Spark's own joins, under this block's column ids. */
  def asWritten: LogicalPlan =
    Project(written.output.zip(output).map { case (value, as) => Alias(value, as.name)(as.exprId) }, written)

  override protected def hiddenPlan: LogicalPlan = written

  override def innerChildren: Seq[QueryPlan[_]] = block.sources.map(_.plan)

  /** Unknown, so that Spark does not broadcast it on a guess. */
  override def computeStats(): Statistics = Statistics(conf.defaultSizeInBytes)

  override protected def otherCopyArgs: Seq[AnyRef] = Seq(written)
}
