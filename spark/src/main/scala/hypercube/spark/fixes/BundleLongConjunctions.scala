package hypercube.spark.fixes

import scala.collection.mutable

import org.apache.spark.sql.catalyst.expressions.{And, EqualNullSafe, EqualTo, ExprId, Expression, PredicateHelper}
import org.apache.spark.sql.catalyst.plans.logical.{Filter, Join, LogicalPlan}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.{AND, OUTER_REFERENCE, PLAN_EXPRESSION}

/**
 * Spark's optimiser joins a condition's terms into a chain, and then takes cubic time over it: minutes for 2,500 terms. In so
 * long a condition, this hides each long run of terms over one input as one term. They keep their order.
 */
private object BundleLongConjunctions extends Rule[LogicalPlan] with PredicateHelper {
  private val MostLooseTerms = 400
  private val ShortestBundle = 16

  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan)) plan
    else
      plan.transformUpWithSubqueriesAndPruning(_.containsPattern(AND)) {
        case step @ (_: Filter | _: Join) if step.resolved => step.mapExpressions(bundled(_, step))
      }

  private def bundled(condition: Expression, step: LogicalPlan): Expression = {
    val terms = splitConjunctivePredicates(condition)
    if (terms.sizeIs <= MostLooseTerms) condition
    else
      buildBalancedPredicate(
        runsOf(terms, step).flatMap { run =>
          if (run.sizeIs < ShortestBundle) run else Seq(Opaque(buildBalancedPredicate(run, And)))
        },
        And)
  }

  /** The terms of a run can be pushed down to the same step. */
  private def runsOf(terms: Seq[Expression], step: LogicalPlan): Seq[Seq[Expression]] = {
    val steps = step.collect { case below => below }
    val lowestByColumns = mutable.Map.empty[Set[ExprId], Int]
    def lowestFor(term: Expression): Int = lowestByColumns.getOrElseUpdate(
      term.references.iterator.map(_.exprId).toSet,
      steps.lastIndexWhere(below => term.references.subsetOf(below.outputSet)))
    val places = terms.toVector.map(term => term -> Option.when(canHide(term))(lowestFor(term)))
    Seq.unfold(places) { rest =>
      rest.headOption.map { case (_, place) =>
        val (run, later) = rest.splitAt(if (place.isEmpty) 1 else rest.segmentLength(_._2 == place))
        run.map(_._1) -> later
      }
    }
  }

  /** An equality may be a join's key, and Spark must rewrite the others. */
  private def canHide(term: Expression): Boolean =
    term.deterministic && !term.isInstanceOf[EqualTo] && !term
      .isInstanceOf[EqualNullSafe] && !term.containsAnyPattern(PLAN_EXPRESSION, OUTER_REFERENCE)
}
