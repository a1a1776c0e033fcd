package hypercube.spark.recognise

import java.util.UUID
import java.util.concurrent.locks.ReentrantLock

import hypercube.core.tile.ColumnarRows
import hypercube.spark.codegen.ColumnPacker
import hypercube.spark.driver.QueryListener
import hypercube.spark.scope.QueryScopes
import org.apache.spark.sql.catalyst.analysis.MultiInstanceRelation
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.QueryPlan
import org.apache.spark.sql.catalyst.plans.logical.{LeafNode, LogicalPlan, Statistics}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.hypercube.{PlanInternals, ReplicatedRdd}

/** A part of a query that is computed once, by the first of its readers to run, and stored for them all. */
final class SharedSubplan(session: SparkSession, val plan: LogicalPlan) {
  private val execution = PlanInternals.resume(session, plan)
  private val storing = new ReentrantLock
  @volatile private var stored: Option[ReplicatedRdd[ColumnarRows]] = None

  val id: String = UUID.randomUUID.toString

  def optimised: LogicalPlan = execution.optimizedPlan

  /** Exact once it has been stored. */
  def statistics: Statistics =
    stored.fold(Statistics(optimised.stats.sizeInBytes))(own => Statistics(own.bytes.max(1), Some(own.rows)))

  /**
   * Its shuffles and survivors are freed as soon as it has been stored.
   *
   * @param listener the first reader's is charged for the rows that are sent to a second executor
   */
  def rows(listener: QueryListener): ReplicatedRdd[ColumnarRows] = {
    listener.awaitEstimate(session)
    storing.lockInterruptibly()
    try {
      if (stored.isEmpty) {
        val (scopes, types) = (QueryScopes.of(session.sparkContext), plan.output.map(_.dataType))
        def chunks = execution.executedPlan.execute().mapPartitions(ColumnPacker.ofRows(_, types))
        stored = Some(scopes.inQuery(scope =>
          scopes.apart(_ => ReplicatedRdd.of(listener.limit.chargedForStoring(chunks), scope.onDiscard)(_.size))))
        listener.moved(stored.get.copiedRows)
        listener.sent(0, stored.get.copiedBytes)
      }
      stored.get
    } finally storing.unlock()
  }

  override def toString: String = "computed once"
}

/** One reader of a [[SharedSubplan]]. */
final case class Materialized(output: Seq[Attribute], shared: SharedSubplan)
    extends LeafNode
    with MultiInstanceRelation
    with HiddenFileScans {
  override protected def hiddenPlan: LogicalPlan = shared.plan

  override def innerChildren: Seq[QueryPlan[_]] = Seq(shared.plan)

  override def computeStats(): Statistics = shared.statistics

  override def newInstance(): LogicalPlan = copy(output = output.map(_.newInstance()))
}
