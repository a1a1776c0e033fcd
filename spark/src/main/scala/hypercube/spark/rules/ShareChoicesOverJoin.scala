package hypercube.spark.rules

import scala.collection.mutable
import scala.util.Try

import hypercube.spark.recognise.{
  CubeJoin,
  FallbackPolicy,
  OptimizerBarrier,
  PlanEquivalence,
  ReadersGuards,
  Repeatability
}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.optimizer.{InlineCTE, ReorderJoin}
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.{CTE, INNER_LIKE_JOIN, LATERAL_JOIN}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.hypercube.PlanInternals

/**
 * Makes a WITH, a view or a DataFrame that is used twice make its arbitrary choices over a block only once.
 *
 * `rand()`, a sample, ties and the rounding of a floating sum all go by the order of the rows. Over Spark's own joins two
 * uses mostly agree, but a block gives its rows in another order each time. So such a step above a block becomes one WITH,
 * which Spark does not inline, and which [[MaterializeCopiedSubplans]] stores. If that might raise an error that no
 * reader would meet, the joins below the step are left to Spark instead. What is cached is left alone, since Spark would
 * not know it again.
 */
private[spark] final class ShareChoicesOverJoin(session: SparkSession) extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!RecogniseMultiJoins.appliesTo(plan) || !hasAJoin(plan) || !stepsOf(plan).exists(chooses)) plan
    else {
      val whole = inlined(plan)
      val repeated = repeatedIn(whole)
      lazy val areNested = repeated.values.exists(step => choices(step).tail.map(key).exists(repeated.contains))
      val guarded = repeated.filter { case (_, step) => mayNeedAGuard(whole, step, filtersEnter = !areNested) }.keySet
      val rest = if (guarded.isEmpty) whole else replacing(whole, guarded)(leftToSpark)
      val shared = (if (guarded.isEmpty) repeated else repeatedIn(rest)).keySet
      if (shared.nonEmpty) definingAtLowest(rest, shared) else if (guarded.nonEmpty) rest else plan
    }

  /** One use of each step that chooses over a block and is read more than once, by its key. A shared step reads its parts once. */
  private def repeatedIn(plan: LogicalPlan): Map[Any, LogicalPlan] = {
    val copied =
      choices(plan).groupBy(key).collect { case (key, Seq(step, _, _*)) if choosesOverABlock(step) => key -> step }
    val (seen, repeated) = (mutable.Set.empty[Any], mutable.Set.empty[Any])
    def visit(part: LogicalPlan): Unit = Option.when(isShareable(part))(key(part)).filter(copied.contains) match {
      case Some(known) if !seen.add(known) => repeated += known
      case _ => (part.children ++ part.subqueries).foreach(visit)
    }
    if (copied.nonEmpty) visit(plan)
    copied.filter { case (key, _) => repeated(key) }
  }

  /** Spark does not reorder joins that are marked, so they are first put in an order without needless products. */
  private def leftToSpark(step: LogicalPlan): LogicalPlan = FallbackPolicy.keepingOrderOfRows(ReorderJoin(step))

  private def replacing(plan: LogicalPlan, steps: Set[Any])(change: LogicalPlan => LogicalPlan): LogicalPlan =
    if (PlanInternals.isCached(session, plan, this)) plan
    else if (isShareable(plan) && steps(key(plan))) change(plan)
    else mapBelow(plan)(replacing(_, steps)(change))

  /** Shows each use of a WITH that Spark would inline. */
  private def inlined(plan: LogicalPlan): LogicalPlan = {
    def hasACachedWith =
      stepsOf(plan).exists(part => part.containsPattern(CTE) && PlanInternals.isCached(session, part, this))
    if (PlanInternals.isSelfContained(plan) && !hasACachedWith) InlineCTE()(plan) else plan
  }

  /**
   * As low as it can be, and with fixed numbers, the WITH is the same in a cached DataFrame and in a query over it. It
   * stays above any correlated subquery, whose outer rows Spark may copy.
   */
  private def definingAtLowest(plan: LogicalPlan, repeated: Set[Any]): LogicalPlan = {
    def uses(part: LogicalPlan) = choices(part).map(key).count(repeated)
    plan.children.find(uses(_) == uses(plan)) match {
      case Some(holder) if !plan.subqueries.exists(PlanInternals.readsOuterRows) =>
        plan.mapChildren(child => if (child eq holder) definingAtLowest(child, repeated) else child)
      case _ => if (plan.isInstanceOf[Command]) plan else defining(plan, repeated)
    }
  }

  /**
   * A barrier keeps Spark from pushing a reader's filters into the WITH. It would apply one that draws twice, and it may
   * mix up the columns as it pushes. [[MaterializeCopiedSubplans]] pushes them instead.
   */
  private def defining(plan: LogicalPlan, repeated: Set[Any]): LogicalPlan = {
    val definitions = mutable.LinkedHashMap.empty[Any, CTERelationDef]
    def named(part: LogicalPlan): LogicalPlan =
      if (PlanInternals.isCached(session, part, this)) part
      else if (!isShareable(part) || !repeated(key(part))) mapBelow(part)(named)
      else {
        if (!definitions.contains(key(part))) {
          val body = mapBelow(part)(named)
          definitions(key(part)) = CTERelationDef(neverInlined(body), id = -1L - definitions.size)
        }
        OptimizerBarrier(CTERelationRef(definitions(key(part)).id, _resolved = true, part.output, isStreaming = false))
      }
    val body = named(plan)
    if (definitions.isEmpty) plan else WithCTE(body, definitions.values.toSeq)
  }

  /** Spark inlines a WITH that it takes to be deterministic. This filter says otherwise, and is then simplified away. */
  private def neverInlined(body: LogicalPlan): LogicalPlan =
    if (body.deterministic) Filter(Or(Literal.TrueLiteral, IsNull(SparkPartitionID())), body) else body

  private def stepsOf(plan: LogicalPlan): Seq[LogicalPlan] = plan.collectWithSubqueries { case step => step }

  private def choices(plan: LogicalPlan): Seq[LogicalPlan] = stepsOf(plan).filter(isShareable)

  private def hasAJoin(plan: LogicalPlan): Boolean = plan.containsAnyPattern(INNER_LIKE_JOIN, LATERAL_JOIN)

  /** Equal for the uses of one step. Each use of a WITH numbers its definitions anew, and is inlined under aliases of its own. */
  private def key(step: LogicalPlan): Any = {
    val ids = step.collectWithSubqueries { case cte: CTERelationDef => cte.id }.distinct.sorted
    PlanEquivalence.key(MarkCopiedSubplans.normalised(withNewColumnsForRollups(step)).transformUpWithSubqueries {
      case cte: CTERelationDef => cte.copy(id = ids.indexOf(cte.id).toLong)
      case use: CTERelationRef => use.copy(cteId = ids.indexOf(use.cteId).toLong)
    })
  }

  /**
   * In the first use of a ROLLUP its columns have the ids of its input's, and in the others they do not. So only in the
   * first does a column that is selected twice have one id.
   */
  private def withNewColumnsForRollups(step: LogicalPlan): LogicalPlan = step.transformUpWithNewOutput {
    case rollup: Expand =>
      val byValues = mutable.Map.empty[Seq[Expression], Attribute]
      val columns = rollup.output.lazyZip(rollup.projections.transpose).map { (column, values) =>
        byValues.getOrElseUpdate(values.map(_.canonicalized), column.newInstance())
      }
      rollup.copy(output = columns) -> rollup.output.zip(columns)
  }

  /** A step that reads a WITH is shared along with it. */
  private def isShareable(step: LogicalPlan): Boolean = {
    def hasAChoice = if (step.isInstanceOf[WithCTE]) !step.deterministic else chooses(step)
    def canBeStored = PlanInternals.isSelfContained(step) && PlanInternals.holdsNoJvmObjects(step)
    def drawsForItself = step.exists(_.expressions.exists(_.exists(hasNoSeed)))
    hasAJoin(step) && hasAChoice && canBeStored && !drawsForItself
  }

  private def chooses(step: LogicalPlan): Boolean =
    picksRows(step) || isDraw(step) || worksByGroup(step) && Repeatability.mayVary(step)

  private def picksRows(step: LogicalPlan): Boolean = step match {
    case _: Sample | _: GlobalLimit | _: Offset => true
    case _ => false
  }

  private def worksByGroup(step: LogicalPlan): Boolean = step match {
    case _: Aggregate | _: Window | _: Deduplicate => true
    case _ => false
  }

  /** If Spark cannot optimise the query without the step, nothing is known of its readers. */
  private def mayNeedAGuard(plan: LogicalPlan, step: LogicalPlan, filtersEnter: Boolean): Boolean =
    worksByGroup(step) && !isDraw(step) && {
      val (guards, query) = (new ReadersGuards(step), plan.find(!_.isInstanceOf[Command]).getOrElse(plan))
      Try(guards.readersIn(session)(replacing(query, Set(key(step)))))
        .fold(_ => true, guards.areNeeded(_, filtersEnter))
    }

  private def isDraw(step: LogicalPlan): Boolean = !step.expressions.forall(_.deterministic)

  /** Two calls of such a function look alike, but each is meant to draw for itself. */
  private def hasNoSeed(call: Expression): Boolean = call match {
    case _: ExpressionWithRandomSeed | _: MonotonicallyIncreasingID | _: SparkPartitionID => false
    case _ => !call.deterministic && call.children.forall(_.deterministic)
  }

  /**
   * Only the optimised plan shows whether a join becomes a block. Sorted rows have an order, which a WITH would lose,
   * unless a LIMIT or an OFFSET has gathered them in one partition. Spark keeps no order through a sample.
   */
  private def choosesOverABlock(step: LogicalPlan): Boolean =
    Try(PlanInternals.resume(session, step).optimizedPlan).toOption.exists { optimised =>
      (picksRows(step) || !isSorted(optimised)) &&
      optimised.exists(node => chooses(node) && node.exists(_.isInstanceOf[CubeJoin]))
    }

  private def isSorted(rows: LogicalPlan): Boolean = rows match {
    case sort: Sort => sort.global
    case _: Project | _: Filter | _: GlobalLimit | _: LocalLimit | _: Offset | _: Sample | _: OptimizerBarrier =>
      isSorted(rows.children.head)
    case _ => false
  }

  private def mapBelow(node: LogicalPlan)(change: LogicalPlan => LogicalPlan): LogicalPlan =
    node.mapChildren(change).transformExpressions { case subquery: SubqueryExpression =>
      subquery.withNewPlan(change(subquery.plan))
    }
}

/**
 * Lifts the WITH of [[ShareChoicesOverJoin]], once the cache has been consulted. Spark pushes no condition through a WITH,
 * so below a WHERE it would keep the readers from their filters.
 */
private[spark] object LiftSharedChoices extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan = plan.transformUpWithPruning(_.containsPattern(CTE)) {
    case step @ (_: Filter | _: Project | _: Join | _: Union | _: Aggregate | _: Window | _: Generate | _: Sort) =>
      step.children.collectFirst { case whole: WithCTE if whole.cteDefs.forall(_.id < 0) => whole }.fold(step) {
        whole =>
          whole.copy(plan = step.mapChildren(child => if (child eq whole) whole.plan else child))
      }
  }
}
