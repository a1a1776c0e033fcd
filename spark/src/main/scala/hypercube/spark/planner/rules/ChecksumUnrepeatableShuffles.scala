package hypercube.spark.planner.rules

import hypercube.spark.logical.Repeatability
import hypercube.spark.runtime.ClusterModel
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.{AggregateExpression, Complete, Final}
import org.apache.spark.sql.catalyst.plans.physical.{RangePartitioning, SinglePartition}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.util.UnsafeRowUtils.isBinaryStable
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.adaptive.{AdaptiveSparkPlanExec, QueryStageExec}
import org.apache.spark.sql.execution.aggregate.BaseAggregateExec
import org.apache.spark.sql.execution.columnar.InMemoryTableScanExec
import org.apache.spark.sql.execution.exchange.{BroadcastExchangeLike, ReusedExchangeExec, ShuffleExchangeExec}
import org.apache.spark.sql.execution.python.{FlatMapCoGroupsInBatchExec, FlatMapGroupsInBatchExec, MapInBatchExec}
import org.apache.spark.sql.hypercube.{ChecksummedShuffleExec, WordExchangeExec}
import org.apache.spark.sql.types.DoubleType

/**
 * Guards the shuffles whose lost map outputs might be made again with other rows, where no sort could prevent that: above
 * a user's function that is not deterministic, a LIMIT that keeps whichever rows come first, values that are drawn for
 * rows in a hidden order, or an aggregate that depends on the order of its rows, as a sum of doubles does. Their input is
 * stored twice. If both copies are lost and the rows then differ, Spark runs all the reducers again, or fails the query
 * if some have already given their results.
 *
 * A partial aggregate differs between attempts too, but does no harm, since all of a group goes to one reducer.
 *
 * @param appliesTo which shuffles to check. The join answers for those above it, and the extension of fixes for the others
 */
private[spark] final class ChecksumUnrepeatableShuffles(appliesTo: SparkPlan => Boolean) extends Rule[SparkPlan] {
  import ChecksumUnrepeatableShuffles._

  override def apply(plan: SparkPlan): SparkPlan = plan.transformUp {
    case checked: ChecksummedShuffleExec => checked
    case words: WordExchangeExec if words.isChecked => words
    case exchange: ShuffleExchangeExec if mayMixAttempts(exchange) && appliesTo(exchange) =>
      ChecksummedShuffleExec.of(exchange, ClusterModel.of(exchange.session.sparkContext).canLoseExecutors)
  }

  /** The two exceptions are how most queries end: a LIMIT, and groups in the order of their keys. */
  private def mayMixAttempts(exchange: ShuffleExchangeExec): Boolean =
    (exchange.outputPartitioning, exchange.child) match {
      case (SinglePartition, limit: LocalLimitExec) => mayDiffer(limit.child)
      case (order: RangePartitioning, rows) => mayDiffer(belowGroups(order.references, rows).getOrElse(rows))
      case (_, rows) => mayDiffer(rows)
    }

  /** An aggregate's input, if each of the rows is one of its groups, and the columns come from that group's key alone. */
  private def belowGroups(columns: AttributeSet, rows: SparkPlan): Option[SparkPlan] = {
    def sources(values: Seq[NamedExpression]) = AttributeSet(
      values.filter(value => columns.contains(value.toAttribute)))
    rows match {
      case _ if !rows.expressions.forall(_.deterministic) => None
      case filter: FilterExec => belowGroups(columns, filter.child)
      case project: ProjectExec => belowGroups(sources(project.projectList), project.child)
      case groups: BaseAggregateExec if !choosesASpelling(groups) =>
        val keys = AttributeSet(groups.groupingExpressions.map(_.toAttribute))
        Option.when(sources(groups.resultExpressions).subsetOf(keys))(groups.child)
      case _ => None
    }
  }

  /** The driver keeps a broadcast, so what lies below one is never computed again. */
  private def mayDiffer(rows: SparkPlan): Boolean = rows match {
    case _: ChecksummedShuffleExec => true
    case words: WordExchangeExec if words.isChecked => true
    case _: BroadcastExchangeLike => false
    case stage: QueryStageExec => mayDiffer(stage.plan)
    case adaptive: AdaptiveSparkPlanExec => mayDiffer(adaptive.executedPlan)
    case reused: ReusedExchangeExec => mayDiffer(reused.child)
    case _ => varies(rows) || rows.children.exists(mayDiffer)
  }
}

private object ChecksumUnrepeatableShuffles {

  /** Whether one operator may give other rows for the same input, and no sort of that input would help. */
  def varies(operator: SparkPlan): Boolean = operator match {
    case _: GlobalLimitExec | _: LocalLimitExec => true
    case _: MapGroupsExec | _: CoGroupExec | _: FlatMapGroupsInBatchExec | _: FlatMapCoGroupsInBatchExec => true
    case _: MapPartitionsExec | _: MapInBatchExec => true
    case groups: BaseAggregateExec if choosesASpelling(groups) => true
    case cache: InMemoryTableScanExec => !Repeatability.isRepeatable(cache.relation)
    case loop: UnionLoopExec =>
      loop.limit.nonEmpty || !Seq(loop.anchor, loop.recursion).forall(Repeatability.isRepeatable)
    case _ => operator.expressions.exists(_.exists(isUnrepeatable)) || SortBeforeRandomValues.cannotMend(operator)
  }

  /** Under a collation, whichever of 'a' and 'A' comes first is the group's key. */
  private def choosesASpelling(groups: BaseAggregateExec): Boolean =
    groups.requiredChildDistributionExpressions.exists(_.exists(key => !isBinaryStable(key.dataType)))

  /** The others give the same in every attempt at a task, once [[SortBeforeRandomValues]] has sorted its rows. */
  private def isUnrepeatable(value: Expression): Boolean = value match {
    case _: ExpressionWithRandomSeed | _: MonotonicallyIncreasingID | _: SparkPartitionID => false
    case _: InputFileName | _: InputFileBlockStart | _: InputFileBlockLength => false
    case _: UserDefinedExpression => !value.deterministic
    case call: AggregateExpression if call.mode == Final || call.mode == Complete =>
      call.dataType == DoubleType || !Repeatability.ignoresOrder(call)
    case _ => Repeatability.encrypts(value) || !value.deterministic && value.children.forall(_.deterministic)
  }
}
