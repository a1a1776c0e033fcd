package hypercube.spark.planner.rules

import hypercube.spark.logical.{CountedScan, PlanEquivalence}
import hypercube.spark.logical.scans.OpenedPlan
import scala.util.Try

import hypercube.spark.runtime.HypercubeSettings
import org.apache.spark.sql.catalyst.plans.physical.HashPartitioning
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.{LeafExecNode, SparkPlan}
import org.apache.spark.sql.execution.adaptive.QueryStageExec
import org.apache.spark.sql.execution.exchange._
import org.apache.spark.sql.internal.SQLConf

/**
 * Sizes the shuffles of a batch's adaptive plans by its layout. The shards go by the tables' rows and the cluster's cores,
 * and Spark's 200 partitions by neither. A number that the user has set stays.
 * Over a large layout they are smaller where few rows have survived.
 *
 * @param shards those of the layout, once the session's batch has one
 */
private[spark] final class FitShufflesToLayout(shards: () => Option[Int]) extends Rule[SparkPlan] {
  import FitShufflesToLayout._

  /** The plan stays as it is if an input that keeps Spark's number, as a cached one does, must meet one of ours. */
  override def apply(plan: SparkPlan): SparkPlan = shards()
    .filterNot(_ => Settings.exists(conf.contains))
    .flatMap(count => Try(Some(resized(plan, partitionsFor(plan, count))).filter(isValid(plan, _))).toOption.flatten)
    .getOrElse(plan)

  /** Every mapper pays for each partition, and so does the driver. A reduction may leave a thousandth of a large layout. */
  private def partitionsFor(plan: SparkPlan, shards: Int): Int = {
    val most = (PartitionsOfAShard * shards).min(MostPartitions)
    def rows = rowsRead(plan) * HypercubeSettings.magnify(conf).factor
    if (most <= FewPartitions) most
    else java.lang.Long.highestOneBit((rows / LeastPartitionRows).toLong).max(FewPartitions).min(most).toInt
  }

  /** It looks into finished stages, so that the number stays the same when Spark plans again. */
  private def rowsRead(plan: SparkPlan): Double = plan match {
    case stage: QueryStageExec => rowsRead(stage.plan)
    case reused: ReusedExchangeExec => rowsRead(reused.child)
    case leaf: LeafExecNode =>
      leaf.logicalLink.fold(Double.PositiveInfinity) { written =>
        OpenedPlan
          .leavesOf(written)
          .map {
            case scan: CountedScan => scan.count.toDouble
            case _ => Double.PositiveInfinity
          }
          .sum
      }
    case _ => plan.children.map(rowsRead).sum
  }

  private def isValid(plan: SparkPlan, fitted: SparkPlan): Boolean =
    (fitted eq plan) || ValidateRequirements.validate(fitted)

  /** When Spark plans again, it shuffles a finished stage once more to meet a side that has its own number. */
  private def resized(plan: SparkPlan, partitions: Int): SparkPlan = plan.transformUp {
    case exchange @ ShuffleExchangeExec(
          HashPartitioning(keys, count),
          rows,
          ENSURE_REQUIREMENTS | REBALANCE_PARTITIONS_BY_COL,
          _)
        if exchange.getClass == classOf[
          ShuffleExchangeExec] && (count == conf.numShufflePartitions || count == partitions) =>
      val fitted = HashPartitioning(keys, partitions)
      val isThere = PartialFunction.cond(rows.outputPartitioning) { case own: HashPartitioning =>
        PlanEquivalence.holds(own, fitted)
      }
      if (isThere && exchange.shuffleOrigin == ENSURE_REQUIREMENTS) rows else exchange.copy(outputPartitioning = fitted)
  }
}

private object FitShufflesToLayout {

  /** A join may give more rows than a table has, and adaptive execution can only merge partitions. */
  private val PartitionsOfAShard = 2

  /** Each reader asks every executor for its blocks, and each block takes a read of a file. */
  private val MostPartitions = 1000

  private val FewPartitions = 256
  private val LeastPartitionRows = 500000
  private val Settings = Seq(SQLConf.SHUFFLE_PARTITIONS.key, SQLConf.COALESCE_PARTITIONS_INITIAL_PARTITION_NUM.key)
}
