package hypercube.spark.rules

import scala.collection.mutable
import scala.util.Try

import hypercube.spark.recognise.{CubeJoin, OptimizerBarrier, PlanEquivalence}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.{INNER_LIKE_JOIN, LATERAL_JOIN}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.hypercube.PlanInternals

/**
 * Makes a view or a DataFrame that is used twice draw its random values, or number its rows, only once.
 *
 * `rand()` and `monotonically_increasing_id()` go by a row's position. Over Spark's own joins two uses mostly agree, but a
 * block gives its rows in another order each time. So such a step above a block becomes one WITH, which Spark does not
 * inline, and which [[MaterializeCopiedSubplans]] stores. What is cached is left alone, since Spark would not know it again.
 */
private[spark] final class ShareRandomValuesOverJoin(session: SparkSession) extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!RecogniseMultiJoins.appliesTo(plan) || plan.deterministic) plan
    else {
      val repeated = draws(plan).groupBy(key).collect { case (key, Seq(step, _, _*)) if drawsOverABlock(step) => key }
      if (repeated.isEmpty) plan else definingAtLowest(plan, repeated.toSet)
    }

  /**
   * As low as it can be, and with fixed numbers, the WITH is the same in a cached DataFrame and in a query over it. It
   * stays above any correlated subquery, whose outer rows Spark may copy.
   */
  private def definingAtLowest(plan: LogicalPlan, repeated: Set[Any]): LogicalPlan = {
    def uses(part: LogicalPlan) = draws(part).map(key).count(repeated)
    plan.children.find(uses(_) == uses(plan)) match {
      case Some(holder) if !plan.subqueries.exists(PlanInternals.readsOuterRows) =>
        plan.mapChildren(child => if (child eq holder) definingAtLowest(child, repeated) else child)
      case _ => if (plan.isInstanceOf[Command]) plan else defining(plan, repeated)
    }
  }

  /** Spark would push a reader's filter into the WITH and apply it again above, even one that draws. Hence the barrier. */
  private def defining(plan: LogicalPlan, repeated: Set[Any]): LogicalPlan = {
    val definitions = mutable.LinkedHashMap.empty[Any, CTERelationDef]
    def named(part: LogicalPlan): LogicalPlan =
      if (PlanInternals.isCached(session, part)) part
      else if (!isShareableDraw(part) || !repeated(key(part))) mapBelow(part)(named)
      else {
        if (!definitions.contains(key(part))) {
          val body = mapBelow(part)(named)
          definitions(key(part)) = CTERelationDef(body, id = -1L - definitions.size)
        }
        OptimizerBarrier(CTERelationRef(definitions(key(part)).id, _resolved = true, part.output, isStreaming = false))
      }
    val body = named(plan)
    if (definitions.isEmpty) plan else WithCTE(body, definitions.values.toSeq)
  }

  private def draws(plan: LogicalPlan): Seq[LogicalPlan] =
    plan.collectWithSubqueries { case step if isShareableDraw(step) => step }

  /** Equal for the uses of one step. Each use of a WITH numbers its definitions anew. */
  private def key(step: LogicalPlan): Any = {
    val ids = step.collectWithSubqueries { case cte: CTERelationDef => cte.id }.distinct.sorted
    PlanEquivalence.key(step.transformUpWithSubqueries {
      case cte: CTERelationDef => cte.copy(id = ids.indexOf(cte.id).toLong)
      case use: CTERelationRef => use.copy(cteId = ids.indexOf(use.cteId).toLong)
    })
  }

  /** A step that reads a WITH is shared along with it. */
  private def isShareableDraw(step: LogicalPlan): Boolean = {
    def hasADraw = if (step.isInstanceOf[WithCTE]) !step.deterministic else isDraw(step)
    def canBeStored = PlanInternals.isSelfContained(step) && PlanInternals.holdsNoJvmObjects(step)
    def drawsForItself = step.exists(_.expressions.exists(_.exists(hasNoSeed)))
    step.containsAnyPattern(INNER_LIKE_JOIN, LATERAL_JOIN) && hasADraw && canBeStored && !drawsForItself
  }

  private def isDraw(step: LogicalPlan): Boolean = !step.expressions.forall(_.deterministic)

  /** Two calls of such a function look alike, but each is meant to draw for itself. */
  private def hasNoSeed(call: Expression): Boolean = call match {
    case _: ExpressionWithRandomSeed | _: MonotonicallyIncreasingID | _: SparkPartitionID => false
    case _ => !call.deterministic && call.children.forall(_.deterministic)
  }

  /** Only the optimised plan shows whether a join becomes a block. Sorted rows have an order, which a WITH would lose. */
  private def drawsOverABlock(step: LogicalPlan): Boolean =
    Try(PlanInternals.resume(session, step).optimizedPlan).toOption.exists { optimised =>
      !isSorted(optimised) && optimised.exists(node => isDraw(node) && node.exists(_.isInstanceOf[CubeJoin]))
    }

  private def isSorted(rows: LogicalPlan): Boolean = rows match {
    case sort: Sort => sort.global
    case _: Project | _: Filter | _: GlobalLimit | _: LocalLimit | _: Offset | _: OptimizerBarrier =>
      isSorted(rows.children.head)
    case _ => false
  }

  private def mapBelow(node: LogicalPlan)(change: LogicalPlan => LogicalPlan): LogicalPlan =
    node.mapChildren(change).transformExpressions { case subquery: SubqueryExpression =>
      subquery.withNewPlan(change(subquery.plan))
    }
}
