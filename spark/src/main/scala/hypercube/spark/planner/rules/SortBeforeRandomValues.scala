package hypercube.spark.planner.rules

import hypercube.spark.exec.PhysicalPlans
import hypercube.spark.logical.{PlanEquivalence, Repeatability}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.Sort
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.util.UnsafeRowUtils.isBinaryStable
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.adaptive.TableCacheQueryStageExec
import org.apache.spark.sql.execution.columnar.InMemoryTableScanExec
import org.apache.spark.sql.execution.exchange.{Exchange, ShuffleExchangeExec}
import org.apache.spark.sql.execution.window.{WindowExecBase, WindowGroupLimitExec}
import org.apache.spark.sql.hypercube.PlanInternals
import org.apache.spark.sql.types._

/**
 * Makes a shuffle's map task give the same output each time, although it draws random values or numbers its rows.
 *
 * `rand()` gives a task's n-th row the same value in every attempt, but a block or a shuffle gives its rows in another
 * order. If a lost map output were made again with other values, its rows would go to other reducers than before, and
 * those that had finished would miss some and repeat others. So the rows are sorted before anything is drawn for them,
 * and the ties of a window's or a top-N's order are broken.
 *
 * @param appliesTo which operators to mend. The join answers for those above it, and the extension of fixes for the others
 */
private[spark] final class SortBeforeRandomValues(appliesTo: SparkPlan => Boolean) extends Rule[SparkPlan] {
  import SortBeforeRandomValues._

  override def apply(plan: SparkPlan): SparkPlan = plan.transformUp {
    case exchange: ShuffleExchangeExec if exchange.outputPartitioning.numPartitions > 1 => exchange.mapChildren(inStage)
  }

  /** A shuffle into one partition is part of the stage here, since both may be lost and computed again together. */
  private def inStage(plan: SparkPlan): SparkPlan = plan match {
    case exchange: ShuffleExchangeExec if exchange.outputPartitioning.numPartitions == 1 => plan.mapChildren(inStage)
    case _: Exchange => plan
    case top: TakeOrderedAndProjectExec if appliesTo(top) =>
      replacing(top, top.copy(sortOrder = withoutTies(top.sortOrder, top.child.output), child = inStage(top.child)))
    case _ if goesByPosition(plan) && appliesTo(plan) => plan.mapChildren(child => sorted(inStage(child)))
    case _ => plan.mapChildren(inStage)
  }

  /** Whatever order the rows have is kept, also if a projection has dropped its columns, and its ties are broken. */
  private def sorted(rows: SparkPlan): SparkPlan = rows match {
    case _: TakeOrderedAndProjectExec => rows
    case _ if !mayChangeOrder(rows) || hasHiddenOrder(rows) => rows
    case _: ProjectExec if isOrdered(rows) => rows.mapChildren(sorted)
    case sort: SortExec if !sort.global =>
      replacing(sort, sort.copy(sortOrder = withoutTies(sort.sortOrder, sort.output)))
    case _ =>
      val order = withoutTies(rows.outputOrdering, rows.output)
      if (order.size == rows.outputOrdering.size) rows else SortExec(order, global = false, rows)
  }

  private def mayChangeOrder(rows: SparkPlan): Boolean =
    PhysicalPlans.readsOurOperators(rows) || PhysicalPlans.reads(rows) {
      case _: ShuffleExchangeExec | _: TakeOrderedAndProjectExec => true
      case cache: InMemoryTableScanExec => !Repeatability.isPlain(cache.relation)
    }
}

private object SortBeforeRandomValues {
  def withoutTies(order: Seq[SortOrder], columns: Seq[Attribute]): Seq[SortOrder] = {
    val ambiguous = columns.filterNot(column => tiesOnlyWithItself(column.dataType))
    val keys = RowsOfRandomSplit.comparable(columns) ++ Option.when(ambiguous.nonEmpty)(RowBytes(ambiguous))
    order ++ keys
      .filterNot(key => order.exists(own => PlanEquivalence.holds(own.child, key)))
      .map(SortOrder(_, Ascending))
  }

  /** Maps have no order, 0.0 ties with -0.0, and under a collation 'a' may tie with 'A'. */
  private def tiesOnlyWithItself(dataType: DataType): Boolean = dataType match {
    case _: FloatType | _: DoubleType | _: StructType | _: ArrayType | _: UserDefinedType[_] => false
    case _ => RowOrdering.isOrderable(dataType) && isBinaryStable(dataType)
  }

  /** Adaptive execution finds an operator's place in the logical plan by its tags. */
  def replacing(old: SparkPlan, changed: SparkPlan): SparkPlan = {
    changed.copyTagsFrom(old)
    changed
  }

  /** Whether the operator goes by the positions of rows that must not be sorted. */
  def cannotMend(operator: SparkPlan): Boolean = goesByPosition(operator) && operator.children.exists(hasHiddenOrder)

  def goesByPosition(operator: SparkPlan): Boolean = operator match {
    case _: SampleExec => true
    case window: WindowExecBase => !window.windowExpression.forall(Repeatability.ignoresOrder)
    case top: WindowGroupLimitExec => !Repeatability.ignoresOrder(top.rankLikeFunction)
    case _ =>
      operator.expressions.exists(_.exists {
        case _: ExpressionWithRandomSeed | _: MonotonicallyIncreasingID => true
        case _ => false
      })
  }

  private def isOrdered(rows: SparkPlan): Boolean = rows match {
    case _: TakeOrderedAndProjectExec => true
    case project: ProjectExec => isOrdered(project.child)
    case _ => rows.outputOrdering.nonEmpty
  }

  /** Whether the rows may have an order that the plan does not tell, as those of coalesced partitions, a recursion or a database. */
  private def hasHiddenOrder(rows: SparkPlan): Boolean = !isOrdered(rows) && mayHaveBeenSorted(rows)

  def mayHaveBeenSorted(rows: SparkPlan): Boolean = rows match {
    case _: SortExec | _: TakeOrderedAndProjectExec => true
    case _: UnionLoopExec | _: RowDataSourceScanExec => true
    case _: Exchange => false
    case scan: RDDScanExec => PlanInternals.isUnordered(scan.rdd)
    case scan: ExternalRDDScanExec[_] => PlanInternals.isUnordered(scan.rdd)
    case cache: InMemoryTableScanExec => cache.relation.cacheBuilder.logicalPlan.exists(_.isInstanceOf[Sort])
    case cache: TableCacheQueryStageExec => mayHaveBeenSorted(cache.plan)
    case _ => rows.children.exists(mayHaveBeenSorted)
  }
}
