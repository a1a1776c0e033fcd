package hypercube.spark.rules

import scala.annotation.tailrec
import scala.collection.mutable

import hypercube.spark.recognise.Repeatability.isRepeatable
import hypercube.spark.recognise.{Materialized, SharedSubplan}
import org.apache.spark.sql.catalyst.expressions.SubqueryExpression
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.hypercube.PlanInternals
import org.apache.spark.sql.types.DataType

/**
 * Has each part of a query that is written once and read several times computed once, unless it is repeatable.
 *
 * Spark copies such parts freely, and at best its reuse of exchanges makes the copies agree. A block's inputs are
 * planned apart, where no exchange is reused, so two copies of a LIMIT through ties would keep different rows.
 */
private[spark] final class MaterializeCopiedSubplans(session: SparkSession) extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    shareFenced(if (RecogniseMultiJoins.appliesTo(plan)) share(plan) else plan)

  private def shareFenced(plan: LogicalPlan): LogicalPlan = {
    val shared = mutable.Map.empty[AnyRef, SharedSubplan]
    plan.transformUp {
      case fence @ OptimizationFence(part, _) if PlanInternals.isSelfContained(part) =>
        val first = shared.getOrElseUpdate(fence.identity, new SharedSubplan(session, part))
        assert(
          DataType.equalsIgnoreNullability(part.schema, first.plan.schema),
          s"Two copies differ: ${part.output} and ${first.plan.output}")
        Materialized(part.output, first)
      case OptimizationFence(part, _) => part
    }
  }

  /**
   * Any WITH that Spark has not inlined by now is read several times, and is not repeatable. It may hold a copy of a
   * subquery, and a subquery may read it, so the two kinds are shared by turns.
   */
  @tailrec private def share(written: LogicalPlan): LogicalPlan = {
    val plan = shareSubqueries(written)
    plan.collectFirst { case cte: CTERelationDef if PlanInternals.isSelfContained(cte.child) => cte } match {
      case None => plan
      case Some(cte) =>
        val shared = new SharedSubplan(session, cte.child)
        share(plan.transformUpWithSubqueries {
          case reference: CTERelationRef if reference.cteId == cte.id => Materialized(reference.output, shared)
          case WithCTE(body, Seq(only)) if only.id == cte.id => body
          case whole: WithCTE => whole.copy(cteDefs = whole.cteDefs.filter(_.id != cte.id))
        })
    }
  }

  /**
   * Spark copies a subquery across an equality, and into each branch of a union. Only such copies are equal, since a
   * subquery that is written twice has columns of its own each time.
   */
  private def shareSubqueries(plan: LogicalPlan): LogicalPlan = {
    val uses = plan.flatMap(_.subqueries).groupMapReduce(identity)(_ => 1)(_ + _)
    val shared = mutable.Map.empty[LogicalPlan, SharedSubplan]
    plan.transformAllExpressions {
      case copy: SubqueryExpression
          if uses.getOrElse(copy.plan, 0) > 1 && !isRepeatable(copy.plan) && PlanInternals.isSelfContained(copy.plan) =>
        copy.withNewPlan(
          Materialized(copy.plan.output, shared.getOrElseUpdate(copy.plan, new SharedSubplan(session, copy.plan))))
    }
  }
}
