package hypercube.spark.fixes

import hypercube.core.error.{CodedException, ErrorCode}
import org.apache.spark.sql.catalyst.expressions.{OuterReference, SubqueryExpression}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.trees.TreePattern.OUTER_REFERENCE

/**
 * Refuses a subquery that reads a column from two levels out, which Spark cannot turn into a join. Spark finds no such name
 * in the subquery's own text, but overlooks one in a WITH that it reads. A check sees each WITH in the place of its readers.
 */
private object RefuseDistantCorrelation extends (LogicalPlan => Unit) {
  override def apply(plan: LogicalPlan): Unit =
    if (SparkFixesExtension.appliesTo(plan) && plan.containsPattern(OUTER_REFERENCE))
      for {
        step <- plan
        subquery <- step.expressions.flatMap(_.collect { case subquery: SubqueryExpression => subquery })
        column <- subquery.plan.flatMap(_.expressions.flatMap(_.collect { case outer: OuterReference => outer.e }))
        if !column.references.subsetOf(step.inputSet ++ subquery.references)
      } throw new CodedException(
        ErrorCode.BAD_SQL,
        s"A subquery reads a WITH that depends on ${column.name}, a column from two levels out, and that cannot be " +
          "turned into a join. Join the WITH in the FROM clause instead, or use a window function."
      )
}
