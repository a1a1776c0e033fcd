package hypercube.spark.vector.pipeline

import scala.jdk.CollectionConverters._

import hypercube.core.vector.stream.UnionOperator
import hypercube.spark.inplace.{KnownPartitioningExec, ShardUnionExec}
import hypercube.spark.vector.expression.CompiledExpression
import hypercube.spark.vector.grouping.{GroupingStep, GroupingTranslator, OperatorChain}
import hypercube.spark.vector.joining.JoinTranslator
import org.apache.spark.sql.catalyst.expressions.{Expression, UserDefinedExpression}
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.aggregate.BaseAggregateExec

/** Translates one of Spark's operators, whatever its inputs are. */
private object PipelineTranslator {

  /** The step that does its work, or the reason why there is none. */
  def translate(plan: SparkPlan): Either[String, PipelineStep] = {
    def obstructed = plan.expressions.flatMap(obstacle).headOption
    step(plan).fold[Either[String, PipelineStep]](Left(s"${plan.nodeName} has no vector operator")) {
      _.flatMap(obstructed.toLeft(_))
    }
  }

  private def step(plan: SparkPlan): Option[Either[String, PipelineStep]] =
    streaming.lift(plan).map(Right(_)).orElse(grouping(plan)).orElse(joining(plan))

  private val streaming: PartialFunction[SparkPlan, PipelineStep] = {
    case FilterExec(condition, child) => PipelineStep.above(child, OperatorChain.filter(condition, child.output))
    case ProjectExec(values, child) => PipelineStep.above(child, OperatorChain.project(values, child.output))
    case ExpandExec(projections, _, child) if projections.nonEmpty =>
      PipelineStep.above(child, OperatorChain.expand(projections, child.output))
    case KnownPartitioningExec(child, _) => PipelineStep.above(child, OperatorChain((rows, _, _) => rows))
    case union: ShardUnionExec =>
      PipelineStep(union.children, paysForBatches = false, () => (rows, _, _) => new UnionOperator(rows.asJava))
  }

  private def joining(plan: SparkPlan): Option[Either[String, PipelineStep]] =
    JoinTranslator.translate(plan).map(_.map(step => PipelineStep(step.inputs, step.savesWork, step.prepare)))

  private def grouping(plan: SparkPlan): Option[Either[String, PipelineStep]] = {
    def asStep(paysForBatches: Boolean)(translated: Either[String, GroupingStep]) =
      translated.map(step => PipelineStep.above(step.input, step.operators, paysForBatches))
    plan match {
      case PartitionTopExec(order, limit, child) =>
        Some(asStep(paysForBatches = false)(GroupingTranslator.topOfEachPartition(child, order, limit)))
      case _ => GroupingTranslator.translate(plan, ShardClustering).map(asStep(!isOneGroup(plan)))
    }
  }

  /** Spark's generated loop keeps such an aggregate in registers. */
  private def isOneGroup(plan: SparkPlan): Boolean = PartialFunction.cond(plan) { case aggregate: BaseAggregateExec =>
    aggregate.groupingExpressions.isEmpty
  }

  private def obstacle(expression: Expression): Option[String] = CompiledExpression.obstacle(expression).orElse {
    expression.collectFirst {
      case call
          if call.isInstanceOf[UserDefinedExpression] || !call.deterministic && call.children.forall(_.deterministic) =>
        s"${call.prettyName} must be computed exactly once for each row"
    }
  }
}
