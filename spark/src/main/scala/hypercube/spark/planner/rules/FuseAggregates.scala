package hypercube.spark.planner.rules

import org.apache.spark.sql.catalyst.expressions.aggregate._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.aggregate.{BaseAggregateExec, HashAggregateExec, ObjectHashAggregateExec}

/**
 * Spark aggregates in two steps, so that few rows cross the exchange between them. Where it has left that exchange out,
 * the second step only hashes every group again. This makes one step of the two.
 *
 * @param appliesTo whether the plan's rows come from one of our operators
 */
private[spark] final class FuseAggregates(appliesTo: SparkPlan => Boolean) extends Rule[SparkPlan] {
  override def apply(plan: SparkPlan): SparkPlan = plan.transformUp { case second: BaseAggregateExec =>
    second.child match {
      case first: BaseAggregateExec if first.getClass == second.getClass && merges(second, first) && appliesTo(first) =>
        fused(second, first)
      case _ => second
    }
  }

  /** Whether the first gives nothing but its keys and buffers, and the second merges just those. */
  private def merges(second: BaseAggregateExec, first: BaseAggregateExec): Boolean = {
    val keys = first.groupingExpressions.map(_.toAttribute)
    val buffers = first.aggregateExpressions.flatMap(_.aggregateFunction.inputAggBufferAttributes)
    first.requiredChildDistributionExpressions.isEmpty && first.resultExpressions == keys ++ buffers &&
    second.groupingExpressions == keys &&
    second.aggregateExpressions.map(_.resultId) == first.aggregateExpressions.map(_.resultId) &&
    first.aggregateExpressions.forall(call => call.mode == Partial || call.mode == PartialMerge) &&
    Seq(Final, PartialMerge).exists(mode => second.aggregateExpressions.forall(_.mode == mode))
  }

  private def fused(second: BaseAggregateExec, first: BaseAggregateExec): SparkPlan = {
    val ends = second.aggregateExpressions.exists(_.mode == Final)
    val calls = first.aggregateExpressions.map { call =>
      if (ends) call.copy(mode = if (call.mode == Partial) Complete else Final) else call
    }
    val (spread, results, columns) =
      (second.requiredChildDistributionExpressions, second.aggregateAttributes, second.resultExpressions)
    first match {
      case hashed: HashAggregateExec =>
        hashed.copy(spread, aggregateExpressions = calls, aggregateAttributes = results, resultExpressions = columns)
      case hashed: ObjectHashAggregateExec =>
        hashed.copy(spread, aggregateExpressions = calls, aggregateAttributes = results, resultExpressions = columns)
      case _ => second
    }
  }
}
