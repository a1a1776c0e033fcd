package hypercube.spark.exec.vector.grouping

import org.apache.spark.sql.execution.SparkPlan

/**
 * Vector operators that do the work of one of Spark's operators, or of a short chain of them.
 *
 * @param input the plan whose rows they read
 */
final case class GroupingStep(input: SparkPlan, operators: OperatorChain)
