package hypercube.spark.exec.vector.pipeline

import scala.jdk.CollectionConverters._

import hypercube.core.vector.stream.{LimitOperator, UnionOperator}
import hypercube.spark.exec.{KnownPartitioningExec, ShardUnionExec}
import hypercube.spark.exec.vector.grouping.{GroupingStep, GroupingTranslator, OperatorChain}
import hypercube.spark.exec.vector.joining.JoinTranslator
import hypercube.spark.runtime.expression.CompiledExpression
import org.apache.spark.sql.catalyst.plans.physical.UnknownPartitioning
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.aggregate.BaseAggregateExec

/** Translates one of Spark's operators, whatever its inputs are. */
private object PipelineTranslator {

  /** The step that does its work, or the reason why there is none. */
  def translate(plan: SparkPlan): Either[String, PipelineStep] = {
    def obstructed = plan.expressions.flatMap(CompiledExpression.obstacleInPipeline).headOption
    step(plan).fold[Either[String, PipelineStep]](Left("it has no vector operator")) {
      _.flatMap(obstructed.toLeft(_))
    }
  }

  private def step(plan: SparkPlan): Option[Either[String, PipelineStep]] = plan match {
    // Spark has left out an exchange above it, and relies on its putting the same partition of each branch together.
    case union: UnionExec if !union.outputPartitioning.isInstanceOf[UnknownPartitioning] =>
      Some(Left("it keeps the partitioning of its branches"))
    case _ => streaming.lift(plan).map(Right(_)).orElse(grouping(plan)).orElse(joining(plan))
  }

  private val streaming: PartialFunction[SparkPlan, PipelineStep] = {
    case FilterExec(condition, child) => PipelineStep.above(child, OperatorChain.filter(condition, child.output))
    case ProjectExec(values, child) => PipelineStep.above(child, OperatorChain.project(values, child.output))
    case ExpandExec(projections, _, child) if projections.nonEmpty =>
      PipelineStep.above(child, OperatorChain.expand(projections, child.output))
    case KnownPartitioningExec(child, _) => PipelineStep.above(child, OperatorChain((rows, _, _) => rows))
    case LocalLimitExec(limit, child) => limited(child, 0, limit)
    case GlobalLimitExec(limit, child, offset) => limited(child, offset, limit)
    // The assembler puts the partitions of these together.
    case plan @ (_: UnionExec | _: CoalesceExec) =>
      PipelineStep(plan.children, paysForBatches = false, () => throw new IllegalStateException(plan.nodeName))
    case union: ShardUnionExec =>
      PipelineStep(union.children, paysForBatches = false, () => (rows, _, _) => new UnionOperator(rows.asJava))
  }

  /** @param end the number of the first row that is not wanted, or -1 */
  private def limited(input: SparkPlan, first: Int, end: Int): PipelineStep = PipelineStep.above(
    input,
    OperatorChain((rows, _, _) => new LimitOperator(rows, first.toLong, if (end < 0) Long.MaxValue else end.toLong)))

  private def joining(plan: SparkPlan): Option[Either[String, PipelineStep]] =
    JoinTranslator
      .translate(plan)
      .map(_.map(step => PipelineStep(step.inputs, step.savesWork, step.prepare, gainsFromColumns = true)))

  private def grouping(plan: SparkPlan): Option[Either[String, PipelineStep]] = {
    def asStep(paysForBatches: Boolean)(translated: Either[String, GroupingStep]) =
      translated.map(step =>
        PipelineStep.above(step.input, step.operators, paysForBatches).copy(gainsFromColumns = true))
    plan match {
      case PartitionTopExec(order, limit, child) =>
        Some(asStep(paysForBatches = false)(GroupingTranslator.topOfEachPartition(child, order, limit)))
      case KeySortExec(word, order, child) if ShardClustering.of(child).nonEmpty =>
        Some(asStep(paysForBatches = true)(GroupingTranslator.sortWithin(word, child, order)))
      // One of Spark's operators has turned out to lie between it and the shards.
      case KeySortExec(_, order, child) => grouping(SortExec(order, global = false, child))
      case _ => GroupingTranslator.translate(plan, ShardClustering).map(asStep(!isOneGroup(plan)))
    }
  }

  /** Spark's generated loop keeps such an aggregate in registers. */
  private def isOneGroup(plan: SparkPlan): Boolean = PartialFunction.cond(plan) { case aggregate: BaseAggregateExec =>
    aggregate.groupingExpressions.isEmpty
  }

}
