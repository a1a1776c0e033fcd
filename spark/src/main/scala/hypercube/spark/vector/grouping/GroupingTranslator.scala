package hypercube.spark.vector.grouping

import hypercube.core.vector.sort.SortOperator
import org.apache.spark.sql.catalyst.expressions.SortOrder
import org.apache.spark.sql.execution.aggregate._
import org.apache.spark.sql.execution.window.{WindowExec, WindowGroupLimitExec}
import org.apache.spark.sql.execution.{SortExec, SparkPlan}

/** Translates Spark's aggregates, sorts and windows to vector operators that give the same rows. */
object GroupingTranslator {

  /** None if the operator is of another kind, and a reason if it is of these kinds but is not covered. */
  def translate(plan: SparkPlan, clustering: Clustering): Option[Either[String, GroupingStep]] =
    PartialFunction
      .condOpt(plan) {
        case _: HashAggregateExec | _: ObjectHashAggregateExec | _: SortAggregateExec =>
          new AggregateTranslator(plan.asInstanceOf[BaseAggregateExec], clustering).translate
        case sort: SortExec => SortTranslator.translate(sort.child, sort.sortOrder, SortOperator.NO_LIMIT)
        case WindowExec(columns, keys, order, child) => new WindowTranslator(keys, order, child).append(columns)
        case WindowGroupLimitExec(keys, order, ranking, limit, _, child) =>
          new WindowTranslator(keys, order, child).limit(ranking, limit)
      }

  /** The rows of each partition of its input that a top-k may need. Spark's operator then merges those few. */
  def topOfEachPartition(input: SparkPlan, order: Seq[SortOrder], limit: Int): Either[String, GroupingStep] =
    SortTranslator.translate(input, order, limit.toLong)
}
