package hypercube.spark

import scala.collection.mutable
import scala.util.Try

import hypercube.spark.recognise.Equivalence
import hypercube.spark.recognise.Repeatability.{isRepeatable, isRepeatableStep}
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.codegen.CodegenFallback
import org.apache.spark.sql.catalyst.optimizer.PullupCorrelatedPredicates
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.{CTE, INNER_LIKE_JOIN, PLAN_EXPRESSION}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.hypercube.Plans
import org.apache.spark.sql.hypercube.Plans.readsOuterRows
import org.apache.spark.sql.types.{BooleanType, DataType, ObjectType}

/**
 * Marks the unrepeatable parts of a query that Spark's optimiser is about to copy. It would go on to prune each copy
 * differently, and [[ComputeOnce]] could then no longer tell that they were one. What is cached is left alone,
 * since Spark would not know it again.
 */
private final class MarkUnrepeatable(session: SparkSession) extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (RecogniseBlocks.appliesTo(plan)) fenceTopRows(fenceOuterRows(keepFromInlining(nameTwins(plan)))) else plan

  /**
   * A view or a DataFrame that is used twice is already two copies. Over Spark's own joins they mostly agree, but a
   * block gives its rows in another order each time. So each unrepeatable step above a join becomes one WITH.
   */
  private def nameTwins(plan: LogicalPlan): LogicalPlan = {
    val copies = plan
      .collectWithSubqueries { case step if isShareableChoice(step) => step }
      .groupMapReduce(Equivalence.key)(_ => 1)(_ + _)
    val definitions = mutable.LinkedHashMap.empty[Any, CTERelationDef]
    def named(part: LogicalPlan): LogicalPlan =
      if (Plans.isCached(session, part)) part
      else if (!isShareableChoice(part) || copies(Equivalence.key(part)) == 1) mapBelow(part)(named)
      else {
        val key = Equivalence.key(part)
        if (!definitions.contains(key)) definitions(key) = CTERelationDef(mapBelow(part)(named))
        CTERelationRef(definitions(key).id, _resolved = true, part.output, isStreaming = false)
      }
    if (copies.values.forall(_ == 1)) plan
    else if (plan.isInstanceOf[Command]) plan.mapChildren(nameTwins)
    else Some(named(plan)).filter(_ => definitions.nonEmpty).fold(plan)(WithCTE(_, definitions.values.toSeq))
  }

  /** A user's function that is called in two places draws twice, and a JVM object cannot be stored. */
  private def isShareableChoice(step: LogicalPlan): Boolean =
    step.containsPattern(INNER_LIKE_JOIN) && !isRepeatableStep(step) && Plans.isSelfContained(step) &&
      !step.output.exists(_.dataType.isInstanceOf[ObjectType]) && !step.exists(_.expressions.exists(_.exists {
        case call: UserDefinedExpression => !call.deterministic
        case _ => false
      }))

  /**
   * Spark inlines a WITH at each place that reads it, unless it is not deterministic. In a correlated subquery it must
   * inline it, so there a fence has to do.
   */
  private def keepFromInlining(plan: LogicalPlan): LogicalPlan = {
    lazy val uses = references(plan).groupMapReduce(identity)(_ => 1)(_ + _).withDefaultValue(0)
    lazy val definitions = definitionsIn(plan)
    def variesOnceInlined(cte: CTERelationDef): Boolean = !isRepeatable(cte.child) ||
      references(cte).filter(uses(_) == 1).flatMap(definitions.get).exists(variesOnceInlined)
    def mark(cte: CTERelationDef, inCorrelatedSubquery: Boolean) =
      if (uses(cte.id) < 2 || !variesOnceInlined(cte)) cte
      else if (inCorrelatedSubquery) cte.copy(child = fenced(makesAChoice, isPrunable = false)(cte.child))
      else cte.copy(child = Filter(NondeterministicTrue(), cte.child))
    plan.transformUpWithSubqueriesAndPruning(_.containsPattern(CTE)) { case whole: WithCTE =>
      whole.copy(cteDefs = whole.cteDefs.map(mark(_, readsOuterRows(whole))))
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
      def reached(part: LogicalPlan): Seq[Long] = references(part).distinct.flatMap { id =>
        id +: definitions.get(id).toSeq.flatMap(reached)
      }
      val read = plan.collectWithSubqueries { case node if readers(node) => reached(node) }.flatten.toSet
      plan.transformUpWithSubqueries {
        case cte: CTERelationDef if read(cte.id) => mapBelow(cte)(fenced(steps, isPrunable = true))
        case node if readers(node) => mapBelow(node)(fenced(steps, isPrunable = true))
      }
    }

  private def fenced(steps: LogicalPlan => Boolean, isPrunable: Boolean)(plan: LogicalPlan): LogicalPlan =
    if (plan.isInstanceOf[OptimizationFence] || Plans.isCached(session, plan)) plan
    else if (steps(plan) && !readsOuterRows(plan)) OptimizationFence(plan, isPrunable)(new Object)
    else mapBelow(plan)(fenced(steps, isPrunable))

  private def references(part: LogicalPlan): Seq[Long] =
    part.collectWithSubqueries { case use: CTERelationRef => use.cteId }

  private def definitionsIn(plan: LogicalPlan): Map[Long, CTERelationDef] =
    plan.collectWithSubqueries { case cte: CTERelationDef => cte.id -> cte }.toMap

  private def mapBelow(node: LogicalPlan)(change: LogicalPlan => LogicalPlan): LogicalPlan =
    node.mapChildren(change).transformExpressions { case subquery: SubqueryExpression =>
      subquery.withNewPlan(change(subquery.plan))
    }
}

/**
 * Runs after the optimiser's first pass, in which Spark has chosen what to inline and has pruned unread columns. From
 * then on a WITH may take its readers' filters, and what is fenced may have been copied.
 */
private object SettleMarks extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan = plan.transformUp {
    case filter: Filter => filter.transformExpressions { case NondeterministicTrue() => Literal.TrueLiteral }
    case fence @ OptimizationFence(part, true) => OptimizationFence(part, isPrunable = false)(fence.identity)
  }
}

/** Always true. It tells Spark that the rows it filters are not deterministic. */
private final case class NondeterministicTrue() extends LeafExpression with Nondeterministic with CodegenFallback {
  override def dataType: DataType = BooleanType

  override def nullable: Boolean = false

  override protected def initializeInternal(partition: Int): Unit = ()

  override protected def evalInternal(row: InternalRow): Any = true
}

/**
 * Lets no filter or projection through, so that all copies of its child keep the same rows and columns.
 *
 * @param isPrunable whether unread columns may still be dropped, as they may until there is a copy
 * @param identity is the same for all those copies
 */
private final case class OptimizationFence(child: LogicalPlan, isPrunable: Boolean)(val identity: AnyRef)
    extends UnaryNode {
  override def output: Seq[Attribute] = child.output

  override def references: AttributeSet = if (isPrunable) AttributeSet.empty else child.outputSet

  override protected def otherCopyArgs: Seq[AnyRef] = Seq(identity)

  override protected def withNewChildInternal(other: LogicalPlan): LogicalPlan =
    OptimizationFence(other, isPrunable)(identity)
}
