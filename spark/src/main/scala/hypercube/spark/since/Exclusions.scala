package hypercube.spark.since

import hypercube.spark.logical.FlattenedJoins
import hypercube.spark.since.TuplesByAge.followsLoads
import org.apache.spark.sql.catalyst.expressions.{Expression, SubqueryExpression}
import org.apache.spark.sql.catalyst.plans._
import org.apache.spark.sql.catalyst.plans.logical._

/**
 * Checks the rows that NOT IN, NOT EXISTS or an anti join rules out. If a new row could take one of them away, it would
 * let an old tuple through, and `since` would not report that tuple. [[AggregateTests]] has checked their aggregates.
 */
private object Exclusions {
  def requireGrowing(plan: LogicalPlan): Unit = {
    ResultsByAge.requireWhole(plan)
    if (followsLoads(plan)) requireKeptRows(plan)
  }

  private def requireKeptRows(plan: LogicalPlan): Unit = {
    if (!keepsRows(plan))
      Since.refuse(
        s"a new row may take a row out of its NOT IN, NOT EXISTS or anti join (${plan.nodeName}), and so let an old tuple through")
    plan.children.foreach(requireGrowing)
    plan.expressions.flatMap(subqueriesIn).foreach(subquery => requireGrowing(subquery.plan))
  }

  /** Whether the step keeps all of its rows when its inputs gain some. */
  private def keepsRows(step: LogicalPlan): Boolean = step match {
    case Filter(condition, _) =>
      val witnesses = TuplesByAge.witnessesIn(condition)
      FlattenedJoins.conjuncts(condition).forall(test => witnesses.contains(test) || subqueriesIn(test).isEmpty)
    case _ if step.expressions.exists(subqueriesIn(_).nonEmpty) => false
    case Join(_, _, _: InnerLike | LeftSemi, _, _) => true
    case Join(_, right, LeftOuter | LeftAnti, _, _) => !followsLoads(right)
    case Join(left, _, RightOuter, _, _) => !followsLoads(left)
    case Except(_, right, _) => !followsLoads(right)
    case Deduplicate(keys, rows) => rows.output.forall(keys.contains)
    case _: LeafNode | _: Project | _: Generate | _: Expand | _: Union | _: Intersect | _: Distinct | _: Aggregate |
        _: Window | _: SubqueryAlias | _: View | _: ResolvedHint | _: Sort | _: RepartitionOperation |
        _: RebalancePartitions =>
      true
    case _ => false
  }

  private def subqueriesIn(value: Expression): Seq[SubqueryExpression] =
    value.collect { case subquery: SubqueryExpression if followsLoads(subquery.plan) => subquery }
}
