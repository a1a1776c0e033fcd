package hypercube.spark

import hypercube.spark.driver.{BroadcastExecution, DriverRuntime, RowLimit}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.{SparkSession, classic}
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.exchange.BroadcastExchangeExec
import org.apache.spark.sql.execution.{ColumnarRule, SparkPlan, UnaryExecNode}

/**
 * Spark learns how many rows it broadcasts only when the driver has gathered them, which is too late for a [[RowLimit]]. So
 * in a query that has one, the tasks charge those rows before they send them. A block charges its own broadcasts.
 */
private final class ChargeBroadcasts(session: SparkSession) extends ColumnarRule {
  override def postColumnarTransitions: Rule[SparkPlan] = (plan: SparkPlan) => {
    // This is a stage of an adaptive plan, which is about to gather its rows.
    if (plan.isInstanceOf[BroadcastExchangeExec]) FirstEstimates.await(session.asInstanceOf[classic.SparkSession])
    QueryStatsRegistry.current(session).map(_.listener.limit).filter(_.isSet).fold(plan) { limit =>
      plan.transformUp {
        case broadcast @ BroadcastExchangeExec(_, rows)
            if !rows.isInstanceOf[ChargedExec] && !rows.exists(_.isInstanceOf[BroadcastInputExec]) =>
          broadcast.withNewChildren(Seq(ChargedExec(rows)(limit)))
      }
    }
  }
}

/** Gives a broadcast its rows as they are. */
private final case class ChargedExec(child: SparkPlan)(@transient private val limit: RowLimit) extends UnaryExecNode {
  override def output: Seq[Attribute] = child.output

  override protected def doExecute(): RDD[InternalRow] =
    limit.chargedByTasks(child.execute(), BroadcastExecution.copies(DriverRuntime.of(sparkContext)))(_ => 1)

  /** Spark must still find the broadcast when it wants the same one again, as it does to prune partitions. */
  override protected def doCanonicalize(): SparkPlan = child.canonicalized

  override protected def withNewChildInternal(other: SparkPlan): SparkPlan = copy(child = other)(limit)

  override protected def otherCopyArgs: Seq[AnyRef] = Seq(limit)
}
