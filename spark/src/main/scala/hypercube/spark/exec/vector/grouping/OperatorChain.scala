package hypercube.spark.exec.vector.grouping

import scala.jdk.CollectionConverters._

import hypercube.core.vector.stream.{FilterOperator, ProjectOperator, ThinningOperator}
import hypercube.core.vector.{Operator, OperatorContext}
import hypercube.spark.runtime.expression.CompiledExpression
import org.apache.spark.sql.catalyst.expressions.{Attribute, Expression}

/** Goes to each task, and there puts operators on top of the one that gives their input. */
final case class OperatorChain(private val opener: (Operator, Int, OperatorContext) => Operator) {
  def open(input: Operator, partition: Int, context: OperatorContext): Operator = opener(input, partition, context)

  def andThen(next: OperatorChain): OperatorChain =
    OperatorChain((input, partition, context) => next.open(open(input, partition, context), partition, context))

  /** For operators that only drop rows which would be dropped later anyway. */
  def whileItThins: OperatorChain =
    OperatorChain((input, partition, context) =>
      new ThinningOperator(input, open(_, partition, context), batch => batch))
}

object OperatorChain {
  def filter(condition: Expression, input: Seq[Attribute]): OperatorChain = {
    val compiled = CompiledExpression(condition, input)
    OperatorChain((rows, partition, context) =>
      new FilterOperator(rows, compiled.create(partition, context.checkCancelled)))
  }

  def project(values: Seq[Expression], input: Seq[Attribute]): OperatorChain = expand(Seq(values), input)

  def expand(projections: Seq[Seq[Expression]], input: Seq[Attribute]): OperatorChain = {
    val compiled = projections.toVector.map(_.toVector.map(CompiledExpression(_, input)))
    OperatorChain { (rows, partition, context) =>
      new ProjectOperator(rows, compiled.map(_.map(_.create(partition, context.checkCancelled)).asJava).asJava)
    }
  }
}
