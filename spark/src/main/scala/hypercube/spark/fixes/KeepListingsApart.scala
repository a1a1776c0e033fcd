package hypercube.spark.fixes

import hypercube.spark.logical.PlanEquivalence
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.codegen.CodegenFallback
import org.apache.spark.sql.catalyst.expressions.{LeafExpression, Predicate}
import org.apache.spark.sql.catalyst.plans.logical.{Filter, LogicalPlan}
import org.apache.spark.sql.catalyst.rules.Rule

/**
 * Keeps Spark from reusing an exchange or a subquery over one listing of a folder for another that has found other files.
 * Spark compares only their paths, so each gets a filter of its own, which is always true.
 */
private object KeepListingsApart extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (!SparkFixesExtension.appliesTo(plan)) plan
    else {
      val versions = plan
        .collectWithSubqueries(Function.unlift(PlanEquivalence.listing))
        .groupBy(identity)
        .collect { case (folder, all) if all.exists(_ ne folder) => folder -> all.map(PlanEquivalence.key(_)).distinct }
        .filter { case (_, found) => found.size > 1 }
      if (versions.isEmpty) plan
      else
        plan.transformUpWithSubqueries { case node =>
          PlanEquivalence.listing(node).filter(versions.contains).fold(node) { listing =>
            Filter(IsListing(versions(listing).indexOf(PlanEquivalence.key(listing))), node)
          }
        }
    }

  /** True, but no constant that Spark could fold. */
  private final case class IsListing(number: Int) extends LeafExpression with Predicate with CodegenFallback {
    override def nullable: Boolean = false

    override def eval(row: InternalRow): Any = true
  }
}
