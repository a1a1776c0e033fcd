package hypercube.spark.recognise

import java.util.concurrent.atomic.AtomicBoolean

import hypercube.spark.codegen.PackedRows
import hypercube.spark.scope.QueryScopes
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.analysis.MultiInstanceRelation
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.QueryPlan
import org.apache.spark.sql.catalyst.plans.logical.{LeafNode, LogicalPlan, Statistics}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.hypercube.{PlanInternals, ReplicatedRdd}

/** A part of a query that is computed once, by the first of its readers to run, and stored for them all. */
final class SharedSubplan(session: SparkSession, val plan: LogicalPlan) {
  private val execution = PlanInternals.resume(session, plan)

  def optimised: LogicalPlan = execution.optimizedPlan

  private val isCounted = new AtomicBoolean

  private lazy val stored = QueryScopes.of(session.sparkContext).inQuery { scope =>
    val schema = plan.schema
    val packed = execution.executedPlan.execute().mapPartitions(PackedRows.all(_, schema))
    ReplicatedRdd.of(packed, scope.onDiscard)(_.count)
  }

  /** @param count tells the first reader how many rows were sent to a second executor */
  def rows(count: Long => Unit): RDD[InternalRow] = {
    if (!isCounted.getAndSet(true)) count(stored.copiedRows)
    stored.flatMap(_.rows)
  }

  override def toString: String = "computed once"
}

/** One reader of a [[SharedSubplan]]. */
final case class Materialized(output: Seq[Attribute], shared: SharedSubplan)
    extends LeafNode
    with MultiInstanceRelation {
  override def innerChildren: Seq[QueryPlan[_]] = Seq(shared.plan)

  override def computeStats(): Statistics = Statistics(shared.optimised.stats.sizeInBytes)

  override def newInstance(): LogicalPlan = copy(output = output.map(_.newInstance()))
}
