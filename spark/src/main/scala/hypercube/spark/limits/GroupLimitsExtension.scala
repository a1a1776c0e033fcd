package hypercube.spark.limits

import hypercube.spark.exec.vector.pipeline.{VectorInputExec, VectorPipelineExec}
import org.apache.spark.sql.SparkSessionExtensions
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateExpression
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.{ColumnarRule, SparkPlan}
import org.apache.spark.sql.execution.aggregate.{ObjectHashAggregateExec, SortAggregateExec}
import org.apache.spark.sql.execution.exchange.Exchange
import org.apache.spark.sql.execution.window.WindowExec

/**
 * Keeps the aggregate functions that hold all of a group's values, such as `collect_list`, from filling an executor's heap.
 * Spark does not manage that memory. See journal/decisions/bounding-groups-and-plans.md. It also keeps a broadcast's table
 * from filling the driver's.
 *
 * Name it before the join's extension. Spark then runs its rules last, once the vector operators have been chosen.
 */
class GroupLimitsExtension extends (SparkSessionExtensions => Unit) {
  override def apply(extensions: SparkSessionExtensions): Unit =
    for (rule <- Seq(MeterGrowingAggregates, BoundBroadcasts))
      extensions.injectColumnar(_ => new ColumnarRule { override def postColumnarTransitions: Rule[SparkPlan] = rule })
}

private object MeterGrowingAggregates extends Rule[SparkPlan] {
  override def apply(plan: SparkPlan): SparkPlan = plan match {
    case _: VectorPipelineExec => belowPipeline(plan)
    case _: ObjectHashAggregateExec | _: SortAggregateExec | _: WindowExec =>
      plan.mapChildren(apply).transformExpressionsUp { case call: AggregateExpression =>
        call.copy(aggregateFunction = MeteredAggregate.around(call.aggregateFunction))
      }
    case _ => plan.mapChildren(apply)
  }

  /** Vector operators have meters of their own. */
  private def belowPipeline(plan: SparkPlan): SparkPlan = plan match {
    case _: VectorInputExec | _: Exchange => apply(plan)
    case _ => plan.mapChildren(belowPipeline)
  }
}
