package hypercube.spark.rules

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec
import org.apache.spark.sql.execution.{GlobalLimitExec, SparkPlan}
import org.apache.spark.sql.hypercube.ChecksummedShuffleExec

/**
 * Has Spark notice if a lost map output is made again with other rows, where no sort could prevent that: above a user's
 * function that is not deterministic, or a LIMIT that keeps whichever rows come first. Spark then runs all the reducers
 * again, or fails the query if some have already given their results.
 *
 * Other shuffles go without, since a partial sum of doubles differs between attempts too, and does no harm.
 *
 * @param appliesTo which shuffles to check. The join answers for those above it, and the extension of fixes for the others
 */
private[spark] final class ChecksumUnrepeatableShuffles(appliesTo: SparkPlan => Boolean) extends Rule[SparkPlan] {
  override def apply(plan: SparkPlan): SparkPlan = plan.transformUp {
    case checked: ChecksummedShuffleExec => checked
    case exchange: ShuffleExchangeExec if mayDiffer(exchange.child) && appliesTo(exchange) =>
      ChecksummedShuffleExec.of(exchange)
  }

  private def mayDiffer(rows: SparkPlan): Boolean = PhysicalPlans.reads(rows) {
    case _: GlobalLimitExec => true
    case operator => operator.expressions.exists(_.exists(isUnrepeatable))
  }

  /** The others give the same in every attempt at a task, once [[SortBeforeRandomValues]] has sorted its rows. */
  private def isUnrepeatable(value: Expression): Boolean = value match {
    case _: ExpressionWithRandomSeed | _: MonotonicallyIncreasingID | _: SparkPartitionID => false
    case _: InputFileName | _: InputFileBlockStart | _: InputFileBlockLength => false
    case _: UserDefinedExpression => !value.deterministic
    case _ => !value.deterministic && value.children.forall(_.deterministic)
  }
}
