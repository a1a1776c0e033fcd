package hypercube.spark

import scala.collection.mutable

import hypercube.spark.recognise.{Materialized, SharedSubplan}
import hypercube.spark.recognise.Repeatability.isRepeatable
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.codegen.CodegenFallback
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.hypercube.Plans
import org.apache.spark.sql.types.{BooleanType, DataType}

/**
 * Has each part of a query that is written once and read several times computed once, unless it is repeatable.
 *
 * Spark copies a subquery across an equality or into each branch of a union, and trusts its reuse of exchanges to make
 * the copies agree. A block's inputs are planned apart, where no exchange is reused, so copies of a LIMIT through ties
 * would keep different rows.
 */
private final class ComputeOnce(session: SparkSession) extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (RecogniseBlocks.appliesTo(plan) && plan.containsPattern(TreePattern.INNER_LIKE_JOIN)) {
      shareSubqueries(shareDefinitions(plan))
    } else plan

  /** Any WITH that Spark has not inlined by now is read several times, and is not repeatable. */
  private def shareDefinitions(plan: LogicalPlan): LogicalPlan = plan.transformDown {
    case whole @ WithCTE(_, definitions) =>
      definitions.find(definition => Plans.isSelfContained(definition.child)).fold[LogicalPlan](whole) { definition =>
        val shared = new SharedSubplan(session, definition.child)
        val others = definitions.filterNot(_ eq definition)
        shareDefinitions((if (others.isEmpty) whole.plan else whole.copy(cteDefs = others)).transformUpWithSubqueries {
          case reference: CTERelationRef if reference.cteId == definition.id => Materialized(reference.output, shared)
        })
      }
  }

  /** Only Spark's copies are equal, since a subquery that is written twice has columns of its own each time. */
  private def shareSubqueries(plan: LogicalPlan): LogicalPlan = {
    val uses = plan.flatMap(_.subqueries).groupMapReduce(identity)(_ => 1)(_ + _)
    val shared = mutable.Map.empty[LogicalPlan, SharedSubplan]
    plan.transformAllExpressions {
      case copy: SubqueryExpression
          if uses.getOrElse(copy.plan, 0) > 1 && !isRepeatable(copy.plan) && Plans.isSelfContained(copy.plan) =>
        copy.withNewPlan(
          Materialized(copy.plan.output, shared.getOrElseUpdate(copy.plan, new SharedSubplan(session, copy.plan))))
    }
  }
}

/** Keeps Spark from inlining a WITH that is read several times and is not repeatable, so that it can be shared. */
private object KeepUnrepeatableCtes extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!RecogniseBlocks.appliesTo(plan) || !plan.containsPattern(TreePattern.INNER_LIKE_JOIN)) plan
    else {
      def references(part: LogicalPlan) = part.collectWithSubqueries { case use: CTERelationRef => use.cteId }
      lazy val uses = references(plan).groupMapReduce(identity)(_ => 1)(_ + _).withDefaultValue(0)
      lazy val definitions = plan.collectWithSubqueries { case cte: CTERelationDef => cte.id -> cte }.toMap
      def variesOnceInlined(cte: CTERelationDef): Boolean = !isRepeatable(cte.child) ||
        references(cte).filter(uses(_) == 1).flatMap(definitions.get).exists(variesOnceInlined)
      plan.transformUpWithPruning(_.containsPattern(TreePattern.CTE)) {
        case cte: CTERelationDef if uses(cte.id) > 1 && cte.deterministic && variesOnceInlined(cte) =>
          cte.copy(child = Filter(Unrepeatable(), cte.child))
      }
    }
}

/** Always true. It tells Spark that the rows it filters are not deterministic. */
private final case class Unrepeatable() extends LeafExpression with Nondeterministic with CodegenFallback {
  override def dataType: DataType = BooleanType

  override def nullable: Boolean = false

  override protected def initializeInternal(partition: Int): Unit = ()

  override protected def evalInternal(row: InternalRow): Any = true
}
