package hypercube.spark.query

import org.apache.spark.sql.catalyst.expressions.IntegerLiteral
import org.apache.spark.sql.catalyst.plans.logical._

/**
 * Matches the query by which a DataFrame's `pivot` looks for its values, and gives the rows that it pivots. Spark computes
 * those a second time for the pivot itself, so the first query's estimate covers both runs.
 */
private[spark] object PivotValues {
  def unapply(analysed: LogicalPlan): Option[LogicalPlan] = PartialFunction.condOpt(analysed) {
    case Sort(Seq(_), true, Limit(IntegerLiteral(most), Deduplicate(_, Project(Seq(_), rows))), _)
        if most == analysed.conf.dataFramePivotMaxValues + 1 =>
      rows
  }
}
