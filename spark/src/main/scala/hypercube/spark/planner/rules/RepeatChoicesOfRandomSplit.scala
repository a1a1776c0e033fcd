package hypercube.spark.planner.rules

import hypercube.spark.planner.rules.SortBeforeRandomValues.withoutTies
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.INNER_LIKE_JOIN
import org.apache.spark.sql.execution.LogicalRDD
import org.apache.spark.sql.execution.columnar.InMemoryRelation

/**
 * Has every part of a DataFrame's `randomSplit` choose the same rows of a join. Each part is a query of its own, in which a
 * LIMIT or an OFFSET would count whichever rows come first, and a sample would draw for other positions. So their input
 * gets an order without ties.
 *
 * The rule runs when the cache has been consulted and each WITH has been inlined, and before any block hides its inputs.
 */
private[spark] object RepeatChoicesOfRandomSplit extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!RecogniseMultiJoins.appliesTo(plan)) plan
    else plan.transformUp { case sample: Sample => sample.mapChildren(belowSort) }

  private def belowSort(plan: LogicalPlan): LogicalPlan = plan match {
    case _: Project => plan.mapChildren(belowSort)
    case whole: WithCTE => whole.copy(plan = belowSort(whole.plan))
    case sort: Sort if !sort.global =>
      val marked = AttributeSet(sort.order.filter(_.child.isInstanceOf[ChangingKey]))
      sort.transformUpWithSubqueries {
        case cut @ (_: GlobalLimit | _: Offset) if readsAJoin(cut) => cut.mapChildren(inOneOrder(_, marked))
        case draw if draws(draw) && readsAJoin(draw) =>
          draw.mapChildren(inSamePositions(_, marked))
      }
    case _ => plan
  }

  /** Other calls that are not deterministic, such as `input_file_name()`, might not bear a shuffle below them. */
  private def draws(step: LogicalPlan): Boolean = step match {
    case _: Filter | _: Project =>
      val calls = step.expressions.flatMap(_.collect { case call: Nondeterministic => call })
      calls.nonEmpty && calls.forall(call =>
        call.isInstanceOf[ExpressionWithRandomSeed] || call.isInstanceOf[MonotonicallyIncreasingID])
    case _ => step.isInstanceOf[Sample]
  }

  /** An order that the query has asked for is kept, and its ties are broken. */
  private def inOneOrder(rows: LogicalPlan, marked: AttributeSet): LogicalPlan = rows match {
    case sort: Sort => sort.copy(order = total(sort.order, sort, marked), global = true)
    case _ if rows.isInstanceOf[LocalLimit] || isSorted(rows) => rows.mapChildren(inOneOrder(_, marked))
    case _ if areAllAlike(rows) => rows
    case _ if isStored(rows) =>
      val position = Alias(MonotonicallyIncreasingID(), "position")()
      val order = Seq(SortOrder(position.toAttribute, Ascending))
      Project(rows.output, Sort(order, global = true, Project(rows.output :+ position, rows)))
    case _ => Sort(total(Nil, rows, marked), global = true, withoutPushedLimits(rows))
  }

  private def inSamePositions(rows: LogicalPlan, marked: AttributeSet): LogicalPlan =
    if (isSorted(rows) || isStored(rows) || areAllAlike(rows)) rows
    else {
      val keys = RowsOfRandomSplit.comparable(steady(rows, marked))
      Sort(total(Nil, rows, marked), global = false, HashBeforeRandomSplit.hashed(rows, keys))
    }

  private def total(order: Seq[SortOrder], rows: LogicalPlan, marked: AttributeSet): Seq[SortOrder] =
    withoutTies(withoutTies(order, steady(rows, marked)), rows.output)

  private def steady(rows: LogicalPlan, marked: AttributeSet): Seq[Attribute] =
    rows.output.filterNot((marked ++ ChangingColumns.of(rows)).contains)

  /** Spark copies a LIMIT into the branches of a union and the side of an outer join, only to save work. */
  private def withoutPushedLimits(rows: LogicalPlan): LogicalPlan = rows match {
    case _: GlobalLimit | _: Offset => rows
    case LocalLimit(_, all) => withoutPushedLimits(all)
    case _ => rows.mapChildren(withoutPushedLimits)
  }

  private def isSorted(rows: LogicalPlan): Boolean = sourceOfOrder(rows).isInstanceOf[Sort]

  /** The rows of a cache or a checkpoint keep their positions. */
  private def isStored(rows: LogicalPlan): Boolean =
    PartialFunction.cond(sourceOfOrder(rows)) { case _: InMemoryRelation | _: LogicalRDD => true }

  private def sourceOfOrder(rows: LogicalPlan): LogicalPlan = rows match {
    case _: Sort | _: Aggregate => rows
    case dealt: RepartitionOperation if dealt.shuffle => rows
    case window: Window if window.partitionSpec.nonEmpty => rows
    case step: UnaryNode => sourceOfOrder(step.child)
    case _ => rows
  }

  /** Whether it cannot matter which rows are chosen, as in an EXISTS. */
  private def areAllAlike(rows: LogicalPlan): Boolean = rows match {
    case Project(columns, _) => columns.forall(PartialFunction.cond(_) { case Alias(value, _) => value.foldable })
    case _ => rows.output.isEmpty
  }

  private def readsAJoin(rows: LogicalPlan): Boolean = rows.containsPattern(INNER_LIKE_JOIN) || rows.exists {
    case cached: InMemoryRelation => readsAJoin(cached.cacheBuilder.logicalPlan)
    case saved: LogicalRDD => RowsOfRandomSplit.comeFromOurOperators(saved.rdd)
    case _ => false
  }
}
