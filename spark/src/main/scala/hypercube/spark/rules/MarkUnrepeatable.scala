package hypercube.spark.rules

import scala.collection.mutable
import scala.util.Try

import hypercube.spark.recognise.PlanEquivalence
import hypercube.spark.recognise.Repeatability.{isRepeatable, isRepeatableStep}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.optimizer.PullupCorrelatedPredicates
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.{CTE, INNER_LIKE_JOIN, LATERAL_JOIN, PLAN_EXPRESSION}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.hypercube.PlanInternals
import org.apache.spark.sql.hypercube.PlanInternals.readsOuterRows
import org.apache.spark.sql.types.ObjectType

/**
 * Marks the unrepeatable parts of a query that Spark's optimiser is about to copy. It would go on to prune each copy
 * differently, and [[MaterializeCopiedSubplans]] could then no longer tell that they were one. What is cached is left alone,
 * since Spark would not know it again.
 */
private[spark] final class MarkUnrepeatable(session: SparkSession) extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (RecogniseMultiJoins.appliesTo(plan))
      fenceTopRows(fenceOuterRows(keepFromInlining(hoistDefinitions(nameTwins(plan)))))
    else plan

  /**
   * A view or a DataFrame that is used twice is already two copies. Over Spark's own joins they mostly agree, but a
   * block gives its rows in another order each time. So each unrepeatable step above a join becomes one WITH.
   */
  private def nameTwins(plan: LogicalPlan): LogicalPlan = {
    def choices(part: LogicalPlan) = part.collectWithSubqueries {
      case step if isShareableChoice(step) => twinKey(step)
    }
    val twins = choices(plan).groupBy(identity).filter(_._2.size > 1).keySet
    val definitions = mutable.LinkedHashMap.empty[Any, CTERelationDef]
    def named(part: LogicalPlan): LogicalPlan =
      if (PlanInternals.isCached(session, part)) part
      else if (!isShareableChoice(part) || !twins(twinKey(part))) mapBelow(part)(named)
      else {
        val key = twinKey(part)
        if (!definitions.contains(key)) {
          val body = mapBelow(part)(named)
          definitions(key) = CTERelationDef(body, id = -1L - definitions.size)
        }
        CTERelationRef(definitions(key).id, _resolved = true, part.output, isStreaming = false)
      }
    // As low as it can be, and with fixed numbers, the WITH is the same in a cached DataFrame and in a query over it.
    def definedAtLowest(part: LogicalPlan): LogicalPlan =
      part.children.find(choices(_).count(twins) == choices(plan).count(twins)) match {
        case Some(holder) => part.mapChildren(child => if (child eq holder) definedAtLowest(child) else child)
        case None if part.isInstanceOf[Command] => part
        case None =>
          Some(named(part)).filter(_ => definitions.nonEmpty).fold(part)(WithCTE(_, definitions.values.toSeq))
      }
    if (twins.isEmpty) plan else definedAtLowest(plan)
  }

  /** Each copy of a WITH numbers its definitions anew. */
  private def twinKey(step: LogicalPlan): Any = {
    val ids = definitionsIn(step).keys.toSeq.sorted
    PlanEquivalence.key(step.transformUpWithSubqueries {
      case cte: CTERelationDef => cte.copy(id = ids.indexOf(cte.id).toLong)
      case use: CTERelationRef => use.copy(cteId = ids.indexOf(use.cteId).toLong)
    })
  }

  /** A step that reads a WITH is shared along with it. A JVM object cannot be stored. */
  private def isShareableChoice(step: LogicalPlan): Boolean = {
    def chooses = if (step.isInstanceOf[WithCTE]) !isRepeatable(step) else !isRepeatableStep(step)
    def canBeStored = PlanInternals.isSelfContained(step) && !step.output.exists(_.dataType.isInstanceOf[ObjectType])
    def drawsForItself = step.exists(_.expressions.exists(_.exists(hasNoSeed)))
    step.containsAnyPattern(INNER_LIKE_JOIN, LATERAL_JOIN) && chooses && canBeStored && !drawsForItself
  }

  /** Two calls of such a function look alike, but each is meant to draw for itself. */
  private def hasNoSeed(call: Expression): Boolean = call match {
    case _: ExpressionWithRandomSeed | _: MonotonicallyIncreasingID | _: SparkPartitionID => false
    case _ => !call.deterministic && call.children.forall(_.deterministic)
  }

  /** A WITH that is kept must not be among the outer rows that Spark copies, or its definitions would be there twice. */
  private def hoistDefinitions(plan: LogicalPlan): LogicalPlan =
    if (!plan.containsAllPatterns(CTE, PLAN_EXPRESSION) || isRepeatable(plan)) plan
    else
      plan.transformUpWithSubqueries {
        case reader if !reader.isInstanceOf[Command] && needsDomain(reader) =>
          val hoisted = mutable.LinkedHashMap.empty[Long, CTERelationDef]
          def bare(part: LogicalPlan): LogicalPlan = part match {
            case _ if PlanInternals.isCached(session, part) || part.isInstanceOf[UnionLoop] => part
            case WithCTE(body, definitions) =>
              definitions.foreach(cte => hoisted.getOrElseUpdate(cte.id, cte))
              bare(body)
            case _ => part.mapChildren(bare)
          }
          val body = bare(reader)
          if (hoisted.isEmpty) reader else WithCTE(body, hoisted.values.toSeq)
      }

  /**
   * Spark inlines a WITH at each place that reads it, unless it is not deterministic. In a correlated subquery it must
   * inline it, so there a fence has to do.
   */
  private def keepFromInlining(plan: LogicalPlan): LogicalPlan = {
    lazy val uses = references(plan).groupMapReduce(identity)(_ => 1)(_ + _).withDefaultValue(0)
    lazy val definitions = definitionsIn(plan)
    def variesOnceInlined(cte: CTERelationDef): Boolean = !isRepeatable(cte.child) ||
      references(cte).filter(uses(_) == 1).flatMap(definitions.get).exists(variesOnceInlined)
    def isCopied(cte: CTERelationDef) = uses(cte.id) > 1 && variesOnceInlined(cte)
    if (!plan.containsPattern(CTE)) plan
    else {
      val inlined = plan
        .collectWithSubqueries { case whole: WithCTE if readsOuterRows(whole) => whole.cteDefs.filter(isCopied) }
        .flatten
        .flatMap(cte => cte.id +: reached(cte, definitions))
      plan.transformUpWithSubqueries {
        case cte: CTERelationDef if inlined.contains(cte.id) =>
          cte.mapChildren(fenced(makesAChoice, isPrunable = false))
        case cte: CTERelationDef if isCopied(cte) => cte.mapChildren(Filter(NondeterministicTrue(), _))
      }
    }
  }

  /**
   * To decorrelate some subqueries, Spark computes the outer rows a second time for the values that the subquery will
   * be asked about, its domain.
   */
  private def fenceOuterRows(plan: LogicalPlan): LogicalPlan = fenceBelow(plan, needsDomain, makesAChoice)

  private def needsDomain(node: LogicalPlan): Boolean = node.subqueries.exists(readsOuterRows) && {
    val decorrelated = Try(PullupCorrelatedPredicates(node.mapChildren(child => LocalRelation(child.output))))
    decorrelated.fold(_ => true, _.collectWithSubqueries { case _: DomainJoin => () }.nonEmpty)
  }

  private def makesAChoice(step: LogicalPlan): Boolean =
    !isRepeatableStep(step) || step.subqueries.exists(subquery => readsOuterRows(subquery) && !isRepeatable(subquery))

  /**
   * Spark moves a projection below a LIMIT even if a subquery in it is about to become a join. The LIMIT would then
   * count the rows of that join, which are no longer sorted.
   */
  private def fenceTopRows(plan: LogicalPlan): LogicalPlan =
    fenceBelow(plan, becomesAJoin, step => step.isInstanceOf[GlobalLimit] || step.isInstanceOf[Offset])

  private def becomesAJoin(node: LogicalPlan): Boolean =
    (node.isInstanceOf[Project] || node.isInstanceOf[Aggregate]) && node.expressions.exists(_.exists {
      case scalar: ScalarSubquery => scalar.isCorrelated
      case other => other.isInstanceOf[SubqueryExpression]
    })

  /** Fences the topmost of the `steps` below each of the `readers`, and in each WITH that lies below one. */
  private def fenceBelow(plan: LogicalPlan, readers: LogicalPlan => Boolean, steps: LogicalPlan => Boolean) =
    if (!plan.containsPattern(PLAN_EXPRESSION) || isRepeatable(plan)) plan
    else {
      val definitions = definitionsIn(plan)
      val read = plan.collectWithSubqueries { case node if readers(node) => reached(node, definitions) }.flatten.toSet
      plan.transformUpWithSubqueries {
        case cte: CTERelationDef if read(cte.id) => mapBelow(cte)(fenced(steps, isPrunable = true))
        case node if readers(node) => mapBelow(node)(fenced(steps, isPrunable = true))
      }
    }

  private def fenced(steps: LogicalPlan => Boolean, isPrunable: Boolean)(plan: LogicalPlan): LogicalPlan =
    if (plan.isInstanceOf[OptimizationFence] || PlanInternals.isCached(session, plan)) plan
    else if (steps(plan) && !readsOuterRows(plan)) OptimizationFence(plan, isPrunable)(new Object)
    else mapBelow(plan)(fenced(steps, isPrunable))

  /** Each WITH that the part reads, itself or through another. */
  private def reached(part: LogicalPlan, definitions: Map[Long, CTERelationDef]): Seq[Long] =
    references(part).distinct.flatMap(id => id +: definitions.get(id).toSeq.flatMap(reached(_, definitions)))

  private def references(part: LogicalPlan): Seq[Long] =
    part.collectWithSubqueries { case use: CTERelationRef => use.cteId }

  private def definitionsIn(plan: LogicalPlan): Map[Long, CTERelationDef] =
    plan.collectWithSubqueries { case cte: CTERelationDef => cte.id -> cte }.toMap

  private def mapBelow(node: LogicalPlan)(change: LogicalPlan => LogicalPlan): LogicalPlan =
    node.mapChildren(change).transformExpressions { case subquery: SubqueryExpression =>
      subquery.withNewPlan(change(subquery.plan))
    }
}
