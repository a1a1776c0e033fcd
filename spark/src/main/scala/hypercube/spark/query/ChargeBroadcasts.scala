package hypercube.spark.query

import hypercube.spark.exec.BroadcastInputExec
import hypercube.spark.ledger.{ChargedRdd, RowLedger}
import hypercube.spark.runtime.ClusterModel
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.{SparkSession, classic}
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Attribute, SortOrder}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.exchange.BroadcastExchangeExec
import org.apache.spark.sql.execution.{ColumnarRule, SparkPlan, TakeOrderedAndProjectExec, UnaryExecNode}
import org.apache.spark.sql.hypercube.ChecksummedShuffleExec

/**
 * Spark learns how many rows it broadcasts only when the driver has gathered them, which is too late for a limit on rows. So
 * in a query that has one, the tasks charge those rows before they send them. A block charges its own broadcasts. The same
 * goes for the first rows that each task sends on for an ORDER BY with a LIMIT, which pass through no exchange of the plan,
 * and for the second copy of a shuffle's stored input.
 */
private[spark] final class ChargeBroadcasts(session: SparkSession) extends ColumnarRule {
  override def postColumnarTransitions: Rule[SparkPlan] = (plan: SparkPlan) => {
    // This is a stage of an adaptive plan, which is about to gather its rows.
    if (plan.isInstanceOf[BroadcastExchangeExec]) QueryOwner.awaitEstimate(session.asInstanceOf[classic.SparkSession])
    QueryStatsRegistry.current(session).map(_.ledger).filter(_.hasLimit).fold(plan) { ledger =>
      plan.transformUp {
        case broadcast @ BroadcastExchangeExec(_, rows)
            if !rows.isInstanceOf[ChargedExec] && !rows.exists(_.isInstanceOf[BroadcastInputExec]) =>
          broadcast.withNewChildren(Seq(ChargedExec(rows, ChargedExec.ToAll)(ledger)))
        case top: TakeOrderedAndProjectExec if !top.child.isInstanceOf[ChargedExec] =>
          top.withNewChildren(Seq(ChargedExec(top.child, ChargedExec.ToOneTask(top.limit))(ledger)))
        case shuffle: ChecksummedShuffleExec
            if ChecksummedShuffleExec.copiesItsInput(shuffle) && !shuffle.child.isInstanceOf[ChargedExec] =>
          shuffle.withNewChildren(Seq(ChargedExec(shuffle.child, ChargedExec.ToAPeer)(ledger)))
      }
    }
  }
}

/** Gives its rows as they are. */
private[query] final case class ChargedExec(child: SparkPlan, sent: ChargedExec.Destination)(
    @transient private val ledger: RowLedger)
    extends UnaryExecNode {
  override def output: Seq[Attribute] = child.output

  override def outputOrdering: Seq[SortOrder] = child.outputOrdering

  override protected def doExecute(): RDD[InternalRow] = {
    val rows = child.execute()
    sent match {
      case ChargedExec.ToAPeer => ChargedRdd.of(ledger, rows, 1)(_ => 1)
      case ChargedExec.ToOneTask(most) =>
        ChargedRdd.of(ledger, rows, if (rows.getNumPartitions > 1) 1 else 0, most.toLong)(_ => 1)
      case ChargedExec.ToAll =>
        ChargedRdd.of(ledger, rows, ClusterModel.of(sparkContext).movesToAll)(_ => 1)
    }
  }

  /** Spark must still find the broadcast when it wants the same one again, as it does to prune partitions. */
  override protected def doCanonicalize(): SparkPlan = child.canonicalized

  override protected def withNewChildInternal(other: SparkPlan): SparkPlan = copy(child = other)(ledger)

  override protected def otherCopyArgs: Seq[AnyRef] = Seq(ledger)
}

private[query] object ChargedExec {

  /** Where a task's rows go. */
  sealed trait Destination

  case object ToAll extends Destination

  case object ToAPeer extends Destination

  /** Only the task's first rows go there. */
  final case class ToOneTask(firstRows: Int) extends Destination
}
