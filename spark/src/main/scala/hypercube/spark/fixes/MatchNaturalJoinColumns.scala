package hypercube.spark.fixes

import org.apache.spark.sql.catalyst.expressions.{LeafExpression, Predicate, Unevaluable}
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan}
import org.apache.spark.sql.catalyst.plans.{NaturalJoin, UsingJoin}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.NATURAL_LIKE_JOIN

/**
 * Makes a NATURAL JOIN match `ID` with `id`, as every other clause does unless the session is case-sensitive.
 *
 * Spark's own rule compares the exact spellings, and runs before any extension's. [[Defer]] therefore gives the join a
 * condition that Spark cannot resolve, and this rule removes it once the columns of both sides are known.
 */
private object MatchNaturalJoinColumns extends Rule[LogicalPlan] {
  object Defer extends Rule[LogicalPlan] {
    override def apply(plan: LogicalPlan): LogicalPlan =
      if (!SparkFixesExtension.appliesTo(plan)) plan
      else
        plan.resolveOperatorsUpWithPruning(_.containsPattern(NATURAL_LIKE_JOIN)) {
          case join @ Join(_, _, _: NaturalJoin, None, _) => join.copy(condition = Some(UnmatchedColumns()))
        }
  }

  override def apply(plan: LogicalPlan): LogicalPlan =
    plan.resolveOperatorsUpWithPruning(_.containsPattern(NATURAL_LIKE_JOIN)) {
      case join @ Join(left, right, NaturalJoin(kind), Some(UnmatchedColumns()), _) if join.childrenResolved =>
        join.copy(joinType = UsingJoin(kind, sharedNames(left, right)), condition = None)
    }

  private def sharedNames(left: LogicalPlan, right: LogicalPlan): Seq[String] = {
    val leftNames = left.output.map(_.name)
    def spelledAsOnTheLeft(name: String): String = leftNames.find(conf.resolver(_, name)).getOrElse(name)
    leftNames.intersect(right.output.map(column => spelledAsOnTheLeft(column.name)))
  }
}

/** The condition of a NATURAL JOIN whose shared columns have not been found yet. */
private final case class UnmatchedColumns() extends LeafExpression with Predicate with Unevaluable {
  override lazy val resolved: Boolean = false

  override def nullable: Boolean = false
}
