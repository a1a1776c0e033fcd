package hypercube.spark.vector.grouping

import hypercube.core.vector.{Operator, OperatorContext}
import org.apache.spark.sql.execution.SparkPlan

/**
 * Vector operators that do the work of one of Spark's operators, or of a short chain of them.
 *
 * @param input the plan whose rows they read
 */
final case class GroupingStep(input: SparkPlan, operators: OperatorChain)

/** Goes to each task, and there puts operators on top of the one that gives their input. */
final case class OperatorChain(private val opener: (Operator, Int, OperatorContext) => Operator) {
  def open(input: Operator, partition: Int, context: OperatorContext): Operator = opener(input, partition, context)

  def andThen(next: OperatorChain): OperatorChain =
    OperatorChain((input, partition, context) => next.open(open(input, partition, context), partition, context))
}
