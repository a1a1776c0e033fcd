package hypercube.spark.fixes

import hypercube.spark.logical.FlattenedJoins
import org.apache.spark.sql.catalyst.expressions.{And, EqualNullSafe, EqualTo, ExprId, Expression, PredicateHelper}
import org.apache.spark.sql.catalyst.plans.logical.{Filter, Join, LogicalPlan}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.{AND, OUTER_REFERENCE, PLAN_EXPRESSION}

/**
 * Spark's optimiser joins a condition's terms into a chain, and then takes cubic time over it: minutes for 2,500 terms. In so
 * long a condition, this hides each long run of terms over the same columns as one term. That is pushed down and inferred
 * wherever each of them would be, so it guards what they would. Only terms that cannot fail change their order.
 */
private object BundleLongConjunctions extends Rule[LogicalPlan] with PredicateHelper {
  private val MostLooseTerms = 400
  private val ShortestBundle = 16

  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan)) plan
    else
      plan.transformUpWithSubqueriesAndPruning(_.containsPattern(AND)) {
        case step @ (_: Filter | _: Join) if step.resolved => step.mapExpressions(bundled)
      }

  private def bundled(condition: Expression): Expression = {
    val terms = splitConjunctivePredicates(condition).toVector
    if (terms.sizeIs <= MostLooseTerms) condition
    else {
      val sorted = runsOf(terms)(term => Option.when(FlattenedJoins.cannotFail(term))(())).flatMap { harmless =>
        val byColumns = harmless.groupBy(columnsOf)
        harmless.map(columnsOf).distinct.flatMap(byColumns)
      }
      val bundles = runsOf(sorted)(term => Option.when(canHide(term))(columnsOf(term))).flatMap { run =>
        if (run.sizeIs < ShortestBundle) run else Seq(Opaque(buildBalancedPredicate(run, And)))
      }
      buildBalancedPredicate(bundles, And)
    }
  }

  private def columnsOf(term: Expression): Set[ExprId] = term.references.iterator.map(_.exprId).toSet

  /** Neighbours with the same kind. A term that has none is a run by itself. */
  private def runsOf(terms: Vector[Expression])(kindOf: Expression => Option[Any]): Vector[Vector[Expression]] =
    Vector.unfold(terms) { rest =>
      rest.headOption.map(kindOf).map { kind =>
        rest.splitAt(if (kind.isEmpty) 1 else rest.segmentLength(kindOf(_) == kind))
      }
    }

  /** An equality may be a join's key, and Spark must rewrite the others. */
  private def canHide(term: Expression): Boolean =
    term.deterministic && !term.isInstanceOf[EqualTo] && !term
      .isInstanceOf[EqualNullSafe] && !term.containsAnyPattern(PLAN_EXPRESSION, OUTER_REFERENCE)
}
