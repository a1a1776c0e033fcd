package hypercube.spark.fixes

import scala.util.Try

import hypercube.core.error.{CodedException, ErrorCode}
import org.apache.spark.sql.catalyst.analysis.EliminateSubqueryAliases
import org.apache.spark.sql.catalyst.expressions.{OuterReference, SubqueryExpression}
import org.apache.spark.sql.catalyst.expressions.SubExprUtils.hasOuterReferences
import org.apache.spark.sql.catalyst.optimizer.{
  BooleanSimplification,
  ConstantFolding,
  PruneFilters,
  PushDownPredicates
}
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.RuleExecutor
import org.apache.spark.sql.catalyst.trees.TreePattern.OUTER_REFERENCE
import org.apache.spark.sql.internal.SQLConf

/**
 * Refuses the subqueries that Spark's analyser accepts, but that its optimiser cannot turn into joins. A check sees each WITH in
 * the place of its readers, and each stored function's body in the place of its call.
 */
private object RefuseUnsupportedCorrelations extends (LogicalPlan => Unit) {
  override def apply(plan: LogicalPlan): Unit =
    if (SparkFixesExtension.appliesTo(plan) && plan.containsPattern(OUTER_REFERENCE))
      for (step <- plan; value <- step.expressions) value.foreach {
        case subquery: SubqueryExpression =>
          requireOneLevel(step, subquery)
          requireOneCorrelatedSide(subquery.plan)
        case _ =>
      }

  /** Spark finds no name from two levels out in a subquery's own text, but overlooks one in a WITH that it reads. */
  private def requireOneLevel(step: LogicalPlan, subquery: SubqueryExpression): Unit = for {
    column <- subquery.plan.flatMap(_.expressions.flatMap(_.collect { case outer: OuterReference => outer.e }))
    if !column.references.subsetOf(step.inputSet ++ subquery.references)
  } refuse(
    s"it reads a WITH that depends on ${column.name}, a column from two levels out",
    "Join the WITH in the FROM clause instead, or use a window function")

  /** Spark gives each correlated side of a join a copy of the outer row, and a set operation passes on only one. */
  private def requireOneCorrelatedSide(subquery: LogicalPlan): Unit =
    if (losesACopy(subquery) && (isJoinedByLostCopy(subquery) || withoutEmptyBranches(subquery).forall(losesACopy)))
      refuse(
        "both sides of a join within its UNION, INTERSECT or EXCEPT read the outer row",
        "Move one side's condition to the WHERE clause after that join")

  private def losesACopy(subquery: LogicalPlan): Boolean = subquery.exists {
    case branches @ (_: Union | _: SetOperation) => hasTwoCopiesOfOuterRow(branches)
    case _ => false
  }

  /** Spark joins a union to the outer row by its first branch's copy, even if it drops that branch. */
  private def isJoinedByLostCopy(subquery: LogicalPlan): Boolean = subquery.exists {
    case union: Union => !union.children.head.isInstanceOf[Union] && hasTwoCopiesOfOuterRow(union.children.head)
    case other: SetOperation => hasTwoCopiesOfOuterRow(other)
    case _ => false
  }

  /** Spark drops a branch whose constants fail a filter, before its copies matter. None if a constant cannot be computed yet. */
  private def withoutEmptyBranches(subquery: LogicalPlan): Option[LogicalPlan] =
    Try(AnalysisHelper.allowInvokingTransformsInAnalyzer(EmptyFilteredBranches.execute(subquery))).toOption

  private object EmptyFilteredBranches extends RuleExecutor[LogicalPlan] {
    override protected def batches: Seq[Batch] = Seq(
      Batch("Aliases", Once, EliminateSubqueryAliases),
      Batch(
        "Filters",
        FixedPoint(SQLConf.get.optimizerMaxIterations),
        PushDownPredicates,
        ConstantFolding,
        BooleanSimplification,
        PruneFilters)
    )
  }

  /** Above a total, Spark may make a new copy. */
  private def hasTwoCopiesOfOuterRow(rows: LogicalPlan): Boolean = rows match {
    case Aggregate(Seq(), _, _, _) => false
    case join: Join if join.children.forall(hasOuterReferences) => true
    case _ => rows.children.exists(hasTwoCopiesOfOuterRow)
  }

  private def refuse(reason: String, advice: String): Nothing =
    throw new CodedException(
      ErrorCode.BAD_SQL,
      s"A correlated subquery cannot be turned into a join: $reason. $advice.")
}
