package hypercube.spark.query

import hypercube.spark.runtime.ClusterModel
import org.apache.spark.sql.Row
import org.apache.spark.sql.classic.{Dataset, SparkSession}

/**
 * A query of a batch, with the work that was done on its plan when it was announced.
 *
 * @param optimised the same query with its optimised plan, unless that rests on a guess
 * @param weight a guess at its work, which serves only to compare it with the batch's other queries
 */
final class ExpectedQuery private[spark] (
    session: SparkSession,
    analysed: => Dataset[Row],
    optimised: Option[Dataset[Row]],
    val weight: Double) {
  private val copiesThen = copies

  /**
   * The query, to be run once under the settings that it was announced with. The optimiser chooses broadcasts by the number of
   * executors, so its plan is kept only if that is the same.
   */
  def toRun: Dataset[Row] = optimised.filter(_ => copies == copiesThen).getOrElse(analysed)

  private def copies: Int = ClusterModel.planned(session).movesToAll
}
