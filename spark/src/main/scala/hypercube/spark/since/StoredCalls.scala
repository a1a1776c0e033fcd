package hypercube.spark.since

import hypercube.spark.functions.ExpandedCall
import org.apache.spark.sql.catalyst.expressions.{Expression, Literal}
import org.apache.spark.sql.catalyst.plans.logical.{Filter, LogicalPlan}
import org.apache.spark.sql.catalyst.trees.TreePattern.SQL_SCALAR_FUNCTION

/** Lets `since` judge a stored function by its body, which an analysed plan has inside a tag that names the definition. */
private object StoredCalls {

  /** The tags are put back on top, where they still tell which definitions the query was built on. */
  def asBodies(plan: LogicalPlan)(rewrite: LogicalPlan => LogicalPlan): LogicalPlan = {
    val tags = Seq.newBuilder[Expression]
    val bodies = plan.transformUpWithSubqueries { case step =>
      step.transformExpressionsUpWithPruning(_.containsPattern(SQL_SCALAR_FUNCTION)) { case call: ExpandedCall =>
        tags += call.withNewChildren(Seq(Literal.TrueLiteral))
        call.child
      }
    }
    tags.result().distinct.foldLeft(rewrite(bodies))((rows, tag) => Filter(tag, rows))
  }
}
