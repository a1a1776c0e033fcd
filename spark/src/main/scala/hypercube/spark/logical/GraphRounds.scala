package hypercube.spark.logical

import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan

/** An operator that shuffles its inputs in several rounds of its own. It gives the same rows for inputs in any order. */
private[spark] trait GraphRounds extends LogicalPlan {
  def mostRounds: Int

  /** Over all rounds. Like the bounds on its children's rows, it may be infinite. */
  def mostMovedRows(inputRows: Seq[Double]): Double

  /** What moves besides, if every task runs elsewhere than where the rows of earlier rounds are stored. */
  def mostRereadRows(inputRows: Seq[Double]): Double

  def mostRows(inputRows: Seq[Double]): Double
}

private[spark] object GraphRounds {

  /** Of all such operators in a query, if each waits for the one before. */
  def mostIn(plan: LogicalPlan): Int = plan.collectWithSubqueries {
    case search: GraphRounds => search.mostRounds
    case Materialized(_, shared) => mostIn(shared.optimised)
  }.sum
}
