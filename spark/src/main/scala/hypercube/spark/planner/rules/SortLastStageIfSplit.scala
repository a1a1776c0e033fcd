package hypercube.spark.planner.rules

import hypercube.spark.exec.{GatherFirstRowsExec, PhysicalPlans}
import hypercube.spark.exec.vector.joining.CopiedRowsExec
import hypercube.spark.fixes.GuardedMoments
import hypercube.spark.layout.reduction.SurvivorScanExec
import hypercube.spark.logical.Repeatability
import hypercube.spark.planner.rules.SortBeforeRandomValues.{goesByPosition, mayHaveBeenSorted, replacing, withoutTies}
import hypercube.spark.runtime.scope.QueryScopes
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Ascending, Attribute, AttributeSet, SortOrder}
import org.apache.spark.sql.catalyst.plans.physical.{Partitioning, SinglePartition}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.adaptive.{
  AQEShuffleReadExec,
  BroadcastQueryStageExec,
  ShuffleQueryStageExec,
  TableCacheQueryStageExec
}
import org.apache.spark.sql.execution.aggregate.{BaseAggregateExec, HashAggregateExec, ObjectHashAggregateExec}
import org.apache.spark.sql.execution.columnar.InMemoryTableScanExec
import org.apache.spark.sql.execution.exchange._
import org.apache.spark.sql.types.ObjectType

/**
 * Gives the partitions of a plan's last stage the same order in each job of an RDD's `randomSplit`. A shuffle's blocks and
 * a scan's survivors arrive in any order, and the order of a grouping's rows or a sort's ties also depends on what spills.
 *
 * The rows are sorted as late as possible, but before any operator that goes by their order. An order that the query has
 * asked for is kept, and its ties are broken.
 *
 * @param mayBeSplit whether a program may get at the plan's RDD
 * @param ofOurRows whether it takes the plans that read our operators, as the join does, or the others, as the fixes of Spark do
 */
private[spark] final class SortLastStageIfSplit(mayBeSplit: SparkPlan => Boolean, ofOurRows: Boolean = true)
    extends Rule[SparkPlan] {
  override def apply(plan: SparkPlan): SparkPlan =
    if (!plan.isInstanceOf[Exchange] && readsOurRows(plan) == ofOurRows && mayBeSplit(plan)) {
      val sorted = inOneOrder(plan)
      // The scopes tell a job's tasks that it splits.
      if (!ofOurRows && (sorted ne plan)) { val _ = QueryScopes.of(plan.session.sparkContext) }
      sorted
    } else plan

  private def readsOurRows(plan: SparkPlan): Boolean =
    PhysicalPlans.readsOurOperators(plan) || PhysicalPlans.reads(plan) {
      case cache: InMemoryTableScanExec => readsOurRows(cache.relation.cachedPlan)
      case scan: RDDScanExec => RowsOfRandomSplit.comeFromOurOperators(scan.rdd)
      case scan: ExternalRDDScanExec[_] => RowsOfRandomSplit.comeFromOurOperators(scan.rdd)
    }

  private def inOneOrder(rows: SparkPlan): SparkPlan = rows match {
    case cut: CollectLimitExec
        if !cut.child.isInstanceOf[GatherFirstRowsExec] && cut.child.outputPartitioning != SinglePartition =>
      cut.mapChildren(all => GatherFirstRowsExec(cut.limit, inOneOrder(all)))
    case _ if !mayChangeOrder(rows) => rows
    case sort: SortExec => SortIfSplitExec(sort.sortOrder, withSameInput(sort))
    case top: TakeOrderedAndProjectExec =>
      withSameInput(replacing(top, top.copy(sortOrder = withoutTies(top.sortOrder, top.child.output))))
    case groups: BaseAggregateExec if isHashed(groups) =>
      val ignoresOrder = groups.aggregateExpressions.map(GuardedMoments.functionOf).forall(Repeatability.ignoresOrder)
      SortIfSplitExec(keysOf(groups), if (ignoresOrder) withSameInput(groups) else groups.mapChildren(inOneOrder))
    case _ if shuffleOf(rows).exists(_.outputPartitioning == SinglePartition) =>
      SortIfSplitExec(Nil, rows, isGathered = true)
    case _ if isShuffled(rows) || !lastStage(rows).exists(mustComeAfterTheSort) => SortIfSplitExec(Nil, rows)
    case _ if isKept(rows) => SortIfSplitExec(Nil, rows, keepsOrder = true)
    case _ => rows.mapChildren(inOneOrder)
  }

  /** A cache is filled again after a loss, and a checkpoint is written by another job than the one that first reads it. */
  private def isKept(rows: SparkPlan): Boolean = rows match {
    case stage: TableCacheQueryStageExec => isKept(stage.plan)
    case cache: InMemoryTableScanExec => readsOurRows(cache)
    case scan: RDDScanExec => RowsOfRandomSplit.comeFromOurCheckpoint(scan.rdd)
    case _ => false
  }

  /** For an operator that ignores the order of its input. Below a LIMIT, that order decides which rows it gets. */
  private def withSameInput(operator: SparkPlan): SparkPlan =
    operator.mapChildren(input => if (lastStage(input).exists(_.isInstanceOf[LimitExec])) inOneOrder(input) else input)

  /** A block sorts its own rows. A shuffle of sorted rows into one partition may be there to keep their order. */
  private def mayChangeOrder(rows: SparkPlan): Boolean = lastStage(rows).exists {
    case _: SurvivorScanExec | _: SortExec | _: TakeOrderedAndProjectExec => true
    case read if isShuffled(read) => !shuffleOf(read).exists(keepsAnOrder)
    case other => isHashed(other) || isKept(other)
  }

  private def keepsAnOrder(shuffle: ShuffleExchangeLike): Boolean =
    Seq(shuffle, shuffle.child).forall(_.outputPartitioning == SinglePartition) && mayHaveBeenSorted(shuffle.child)

  /** A grouping is among them since only its own output tells the keys from the sums, whose last digits may change. */
  private def mustComeAfterTheSort(operator: SparkPlan): Boolean = operator match {
    case _: LimitExec | _: CollectTailExec | _: UnionExec => true
    case scan: RDDScanExec if isKept(scan) => true
    case _ =>
      operator.outputOrdering.nonEmpty || mayHaveBeenSorted(operator) || goesByPosition(operator) || isHashed(
        operator) ||
      !operator.expressions.forall(_.deterministic) || operator.output.exists(_.dataType.isInstanceOf[ObjectType])
  }

  private def lastStage(rows: SparkPlan): Seq[SparkPlan] = rows match {
    case _: BroadcastExchangeLike | _: BroadcastQueryStageExec | _: CopiedRowsExec | _: SortIfSplitExec => Nil
    case _ if isShuffled(rows) => Seq(rows)
    case _ => rows +: rows.children.flatMap(lastStage)
  }

  private def isShuffled(rows: SparkPlan): Boolean = shuffleOf(rows).isDefined

  private def shuffleOf(rows: SparkPlan): Option[ShuffleExchangeLike] = rows match {
    case shuffle: ShuffleExchangeLike => Some(shuffle)
    case stage: ShuffleQueryStageExec => Some(stage.shuffle)
    case read: AQEShuffleReadExec => shuffleOf(read.child)
    case reused: ReusedExchangeExec => shuffleOf(reused.child)
    case _ => None
  }

  private def isHashed(operator: SparkPlan): Boolean =
    operator.isInstanceOf[HashAggregateExec] || operator.isInstanceOf[ObjectHashAggregateExec]

  private def keysOf(groups: BaseAggregateExec): Seq[SortOrder] = {
    val keys = AttributeSet(groups.groupingExpressions.map(_.toAttribute))
    groups.resultExpressions
      .filter(column => column.deterministic && column.references.subsetOf(keys))
      .flatMap(column => RowsOfRandomSplit.keysOf(Seq(column.toAttribute)))
      .map(SortOrder(_, Ascending))
  }
}

/**
 * Gives its child's rows as they are, except to a job that splits them. That gets them by `order`, and then by all columns.
 *
 * @param isGathered whether the child is a shuffle into one partition, which may hold the only copy of a LIMIT's choice
 * @param keepsOrder whether the child's order may have been asked for, by keys that are gone. It is then checked, not changed.
 */
final case class SortIfSplitExec(
    order: Seq[SortOrder],
    child: SparkPlan,
    isGathered: Boolean = false,
    keepsOrder: Boolean = false)
    extends UnaryExecNode {
  override def output: Seq[Attribute] = child.output

  override def outputPartitioning: Partitioning = child.outputPartitioning

  override def outputOrdering: Seq[SortOrder] = child.outputOrdering

  override protected def doExecute(): RDD[InternalRow] = {
    val rows =
      if (isGathered || keepsOrder) RowsOfRandomSplit.sameIfSplit(child.execute(), output, keepsOrder)
      else child.execute()
    if (keepsOrder) rows else RowsOfRandomSplit.sortedIfSplit(rows, output, order)
  }

  /** Spark must still find a broadcast above this when it wants the same one again. */
  override protected def doCanonicalize(): SparkPlan = child.canonicalized

  override protected def withNewChildInternal(other: SparkPlan): SparkPlan = copy(child = other)
}
