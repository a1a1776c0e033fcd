package hypercube.spark.exec.vector.pipeline

import hypercube.core.vector.{Operator, OperatorContext}
import hypercube.spark.exec.vector.grouping.OperatorChain
import org.apache.spark.sql.execution.SparkPlan

/**
 * Vector operators that stand for the part of a plan above these inputs.
 *
 * @param paysForBatches whether it gains enough that Spark's rows are worth turning into batches for it
 * @param prepare runs on the driver when the plan is executed, and may wait for a broadcast. Its result goes to the tasks
 * @param gainsFromColumns whether it is at least worth a scan of columns turning into batches
 */
private final case class PipelineStep(
    inputs: Seq[SparkPlan],
    paysForBatches: Boolean,
    prepare: () => PipelineStep.Opener,
    gainsFromColumns: Boolean = false)

private object PipelineStep {

  /** Puts operators on top of those that give one partition of each input. */
  type Opener = (Seq[Operator], Int, OperatorContext) => Operator

  def above(input: SparkPlan, operators: OperatorChain, paysForBatches: Boolean = false): PipelineStep =
    PipelineStep(
      Seq(input),
      paysForBatches,
      () => (rows, partition, context) => operators.open(rows.head, partition, context))
}
