package hypercube.spark.layout.reduction

import hypercube.spark.layout.TableTotals
import hypercube.spark.ledger.QueryListener
import hypercube.spark.logical.{Materialized, PlanEquivalence, Repeatability, TableSnapshot}
import hypercube.spark.runtime.codegen.InputEvaluationException
import hypercube.spark.runtime.scope.{QueryScope, QueryScopes}
import scala.collection.mutable
import scala.util.Try

import org.apache.spark.sql.catalyst.expressions.{Literal, ScalarSubquery}
import org.apache.spark.sql.catalyst.optimizer.ConstantFolding
import org.apache.spark.sql.catalyst.plans.logical.{Filter, LogicalPlan}
import org.apache.spark.sql.catalyst.trees.TreePattern.SCALAR_SUBQUERY
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.hypercube.PlanInternals

/**
 * Computes the scalar subqueries of a query's filters ahead, so that a reduction can use a filter such as "since the
 * newest day". Spark would compute them before any row is read too, and once for each input of a block.
 */
private[spark] final class ScalarSubqueries(session: SparkSession, scope: QueryScope, listener: QueryListener) {
  private val values = mutable.Map.empty[Any, Option[Literal]]

  /** The same plan if it has none, or if their values make an error of a constant that no row may ever reach. */
  def foldedInto(opened: LogicalPlan): LogicalPlan = {
    val known = opened.transformUpWithPruning(_.containsPattern(SCALAR_SUBQUERY)) { case filter: Filter =>
      filter.transformExpressions {
        case subquery: ScalarSubquery if isFoldable(subquery) =>
          values
            .getOrElseUpdate(
              PlanEquivalence.key(subquery.plan),
              TableTotals.valueOf(session, subquery.plan, listener).orElse(valueOf(subquery)))
            .getOrElse(subquery)
      }
    }
    if (known eq opened) opened else Try(ConstantFolding(known)).getOrElse(opened)
  }

  /** A block would start the query's other blocks, which have yet to be reduced. */
  private def isFoldable(subquery: ScalarSubquery): Boolean =
    !subquery.isCorrelated && Repeatability.isRepeatable(subquery.plan) && subquery.plan.subqueriesAll.isEmpty &&
      subquery.plan.collectLeaves().forall(leaf => leaf.isInstanceOf[Materialized] || TableSnapshot.of(leaf).isDefined)

  /** An error is left for Spark to raise, if it comes to that. */
  private def valueOf(subquery: ScalarSubquery): Option[Literal] =
    try {
      val rows = QueryScopes.of(session.sparkContext).attempt(scope) { _ =>
        PlanInternals.physical(session, subquery.plan).executeTake(2)
      }
      Option.when(rows.length < 2)(Literal(rows.headOption.map(_.get(0, subquery.dataType)).orNull, subquery.dataType))
    } catch { case InputEvaluationException() => None }
}
