package hypercube.spark.since

import hypercube.spark.logical.{ListedRings, ResultMark}
import org.apache.spark.sql.catalyst.expressions.{Not, SubqueryExpression}
import org.apache.spark.sql.catalyst.plans._
import org.apache.spark.sql.catalyst.plans.logical._

/**
 * What `since` makes of stored results. One that was itself made with `since` has only new rows, and lacks the old ones.
 * One that was made before any row was new is old. Any other is refused.
 */
private object ResultsByAge {

  /** Puts [[KnownRows]] in the place of each result, and of each part whose every tuple has a row of a new one. */
  def hiddenIn(plan: LogicalPlan, version: Long): LogicalPlan = {
    val hidden = ResultMark.replaced(plan, known(_, version))
    requireOnePerTuple(hidden)
    hidden.transformUpWithSubqueries {
      case step if hasOnlyNewTuples(step) =>
        searchedForAbsence(step).foreach(requireWhole)
        KnownRows(step, areNew = true)
    }
  }

  /** Whether the plan reads a result with aggregates over only the new tuples. */
  def holdsPartial(plan: LogicalPlan): Boolean = plan.exists {
    case known: KnownRows => known.partial.nonEmpty || holdsPartial(known.rows)
    case step => step.subqueries.exists(holdsPartial)
  }

  /** A result of new tuples cannot tell that a row has no partner. */
  def requireWhole(plan: LogicalPlan): Unit = if (lacksOld(plan))
    Since.refuse(
      "it asks what a stored result lacks, in a NOT IN, NOT EXISTS, anti join or outer join, and that result has only new tuples")

  private def known(result: ResultMark, version: Long): LogicalPlan = {
    val areNew = result.since.exists(_ >= version)
    if (!areNew && result.version > version)
      Since.refuse(
        s"it reads a stored result of version ${result.version}, which may have both old and new rows. " +
          s"Put since(TABLE(...), $version) around the tables whose new rows you mean")
    KnownRows(
      result.copy(readSince = Some(version)).plan,
      areNew,
      result.since.isDefined,
      if (areNew) result.partial else Nil)
  }

  private def requireOnePerTuple(step: LogicalPlan): Unit = step match {
    case ListedRings(block) => requireOnePerTuple(RingsThroughList.withOneList(block))
    case _ =>
      val inputs = step.children ++ step.subqueries
      if (!step.isInstanceOf[Union] && inputs.count(holdsNew) > 1)
        Since.refuse("it joins stored results that have only new tuples, and would miss a new one's old partners")
      inputs.foreach(requireOnePerTuple)
  }

  private def hasOnlyNewTuples(step: LogicalPlan): Boolean = step match {
    case Join(left, right, _: InnerLike, _, _) => isNew(left) && !holdsNew(right) || isNew(right) && !holdsNew(left)
    case Join(left, _, LeftOuter | LeftSemi | LeftAnti, _, _) => isNew(left)
    case Join(_, right, RightOuter, _, _) => isNew(right)
    case _: Project | _: Filter | _: Generate | _: LateralJoin | _: SubqueryAlias | _: View | _: ResolvedHint =>
      isNew(step.children.head)
    case _ => false
  }

  private def searchedForAbsence(step: LogicalPlan): Seq[LogicalPlan] = step match {
    case Join(_, right, LeftOuter | LeftAnti, _, _) => Seq(right)
    case Join(left, _, RightOuter, _, _) => Seq(left)
    case _ =>
      val negated = step.expressions.flatMap(_.collect { case Not(test) => test })
      negated.flatMap(_.collect { case subquery: SubqueryExpression => subquery.plan })
  }

  private def lacksOld(plan: LogicalPlan): Boolean = plan.exists {
    case known: KnownRows => known.areNew || known.lacksOld
    case step => step.subqueries.exists(lacksOld)
  }

  private def isNew(step: LogicalPlan): Boolean = PartialFunction.cond(step) { case known: KnownRows => known.areNew }

  private def holdsNew(plan: LogicalPlan): Boolean =
    plan.exists(step => isNew(step) || step.subqueries.exists(holdsNew))
}
