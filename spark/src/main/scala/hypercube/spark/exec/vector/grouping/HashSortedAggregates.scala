package hypercube.spark.exec.vector.grouping

import hypercube.spark.runtime.HypercubeSettings
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.aggregate.{ObjectHashAggregateExec, SortAggregateExec}

/**
 * Spark sorts the rows of an aggregate whose buffer has no fixed size, such as the `max` of a string. Vector operators
 * can hash them, so this rule plans a hash aggregate before Spark places its sorts.
 *
 * @param appliesTo whether a pipeline may read this plan of Spark's
 */
final class HashSortedAggregates(appliesTo: SparkPlan => Boolean) extends Rule[SparkPlan] {
  override def apply(plan: SparkPlan): SparkPlan = plan.transformUp {
    case sorted: SortAggregateExec
        if HypercubeSettings.areVectorsEnabled(conf) && AggregateTranslator.obstacle(sorted).isEmpty &&
          appliesTo(sorted) =>
      ObjectHashAggregateExec(
        sorted.requiredChildDistributionExpressions,
        sorted.isStreaming,
        sorted.numShufflePartitions,
        sorted.groupingExpressions,
        sorted.aggregateExpressions,
        sorted.aggregateAttributes,
        sorted.initialInputBufferOffset,
        sorted.resultExpressions,
        sorted.child
      )
  }
}
