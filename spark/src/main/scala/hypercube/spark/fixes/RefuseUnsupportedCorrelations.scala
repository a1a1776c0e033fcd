package hypercube.spark.fixes

import hypercube.core.error.{CodedException, ErrorCode}
import org.apache.spark.sql.catalyst.expressions.{OuterReference, SubqueryExpression}
import org.apache.spark.sql.catalyst.expressions.SubExprUtils.hasOuterReferences
import org.apache.spark.sql.catalyst.plans.logical.{Aggregate, Join, LogicalPlan, SetOperation, Union}
import org.apache.spark.sql.catalyst.trees.TreePattern.OUTER_REFERENCE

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
  private def requireOneCorrelatedSide(subquery: LogicalPlan): Unit = subquery.foreach {
    case branches @ (_: Union | _: SetOperation) if hasTwoCopiesOfOuterRow(branches) =>
      refuse(
        "both sides of a join within its UNION, INTERSECT or EXCEPT read the outer row",
        "Move one side's condition to the WHERE clause after that join")
    case _ =>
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
